package meridian.replica.membership;

import static meridian.protocol.wire.MalformedException.require;

import meridian.protocol.act.Act;
import meridian.protocol.act.Enactment;
import meridian.protocol.act.Word;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Roster;

/// Version 1 of the rules lets `funding_approvals` banks create money, and release 1.0.0 set that to three. Old blocks
/// must replay as they ran, so the members raise the parameter by an act, to the third that version 2 asks for.
final class SafeguardRules {
    private SafeguardRules() {}

    static boolean isWanted(Roster roster, int rulesVersion) {
        long enough = Math.max(
                roster.parameters().get(Parameter.FUNDING_APPROVALS),
                roster.committee().faults() + 1L);
        return rulesVersion == 1 && enough < overAThird(roster);
    }

    static Enactment.Deed safeguard(Draft draft, Act.Safeguard act) {
        Roster roster = draft.roster;
        require(isWanted(roster, draft.rules.at(draft.now.height())), "money already takes over a third of the banks");
        Word.requireEnough(act.concerns(), roster, draft.domain);
        draft.roster = roster.with(roster.parameters().with(Parameter.FUNDING_APPROVALS, overAThird(roster)));
        return new Enactment.Safeguarded(overAThird(roster));
    }

    /// Of the banks that count under version 1.
    private static int overAThird(Roster roster) {
        return (int) roster.banks().stream().filter(bank -> !bank.suspended()).count() / 3 + 1;
    }
}
