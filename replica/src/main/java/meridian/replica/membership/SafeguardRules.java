package meridian.replica.membership;

import static meridian.protocol.wire.MalformedException.require;

import meridian.protocol.act.Act;
import meridian.protocol.act.Enactment;
import meridian.protocol.act.Word;

/// Version 1 of the rules lets the payment keys of a few banks create money. Old blocks must replay as they ran, so
/// the members end that by an act. After it, funding and the close of the day follow version 2.
///
/// The act leaves a mark among the allowances: a deadline at the end of time.
final class SafeguardRules {
    private static final String MARK = "safeguard";

    private SafeguardRules() {}

    static boolean guardsMoney(int rulesVersion, Deadlines allowances) {
        return rulesVersion > 1 || allowances.has(MARK);
    }

    static Enactment.Deed safeguard(Draft draft, Act.Safeguard act) {
        require(
                !guardsMoney(draft.rules.at(draft.now.height()), draft.allowances),
                "money already takes treasury keys");
        Word.requireEnough(act.concerns(), draft.roster, draft.domain);
        draft.allowances = draft.allowances.with(MARK, Long.MAX_VALUE, draft.now.ticks());
        return new Enactment.Safeguarded();
    }
}
