package meridian.replica.membership;

import static meridian.protocol.wire.MalformedException.require;

import java.util.EnumSet;
import java.util.Set;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.roster.Parameter;

/// A lying leader can have any bytes ordered as an act, and a release refuses those that it cannot read. They must
/// stay refused in its blocks once a later release can read them, or the replay would differ. So a new act, or a new
/// form of one, needs a new version of the header.
final class KnownActs {
    private static final Set<Parameter> FIRST_PARAMETERS = EnumSet.of(
            Parameter.SILENCE_MILLIS,
            Parameter.ABSENCE_MILLIS,
            Parameter.LATENESS_MILLIS,
            Parameter.SLOWNESS_MILLIS,
            Parameter.ACCOUNTS_PER_BANK,
            Parameter.FUNDING_APPROVALS);

    private KnownActs() {}

    /// The first release executed only version 1 of the rules, so a later one has judged a block under any other.
    static void requireKnown(Act act, int headerVersion, int rulesVersion) {
        int release = headerVersion == 1 && rulesVersion > 1 ? 2 : headerVersion;
        require(firstVersionOf(act) <= release, "the act is newer than its block");
    }

    private static int firstVersionOf(Act act) {
        return switch (act) {
            case Act.Swap _, Act.NewVotingKey _, Act.Restart _ -> 1;
            case Act.Conviction conviction -> conviction.proof().version();
            case Act.Governance governance when governance.proposal().needsOwnNames() -> 3;
            case Act.Governance governance ->
                isOfFirstRelease(governance.proposal().change()) ? 1 : 2;
            case Act.DatedVotingKey _, Act.Standstill _, Act.Reprieve _, Act.Safeguard _ -> 3;
        };
    }

    private static boolean isOfFirstRelease(Change change) {
        return switch (change) {
            case Change.AddKey added -> added.kind() != Change.KeyKind.TREASURY;
            case Change.OfDescription described -> described.bank().treasuryKey() == null;
            case Change.SetParameter set -> FIRST_PARAMETERS.contains(set.parameter());
            default -> true;
        };
    }
}
