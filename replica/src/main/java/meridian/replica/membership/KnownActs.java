package meridian.replica.membership;

import static meridian.protocol.wire.MalformedException.require;

import java.util.EnumSet;
import java.util.Set;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.roster.Charter;
import meridian.protocol.roster.Parameter;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;

/// A lying leader can have any bytes ordered as an act, and a release refuses those that it cannot read. They must
/// stay refused in its blocks once a later release can read them, or the replay would differ. Up to version 2 of the
/// rules the header's version tells which release judged a block. Under version 3 every act is known, since no earlier
/// release executes such a block.
///
/// The switches here list every act and change, so that a new one cannot be left out: give it [#AFTER_THE_SWITCH].
/// Its own rule must also refuse it under version 3, whose blocks release 4.0.0 executes.
final class KnownActs {
    private static final int AFTER_THE_SWITCH = BlockHeader.LATEST_VERSION + 1;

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
        int first = firstVersionOf(act);
        require(first != AFTER_THE_SWITCH, "that needs version 3 of the rules: enact the switch first");
        require(first <= release, "the act is newer than its block");
    }

    static boolean isNewForm(Bytes act) {
        try {
            return firstVersionOf(Act.fromBytes(act)) == AFTER_THE_SWITCH;
        } catch (MalformedException _) {
            return false;
        }
    }

    private static int firstVersionOf(Act act) {
        return switch (act) {
            case Act.Swap _, Act.NewVotingKey _, Act.Restart _ -> 1;
            case Act.Conviction conviction -> conviction.proof().version();
            case Act.Governance(var proposal, var _) ->
                Math.max(firstVersionOf(proposal.change()), proposal.needsOwnNames() ? 3 : 1);
            case Act.DatedVotingKey _, Act.Standstill _, Act.Reprieve _, Act.Safeguard _ -> 3;
            case Act.Reseat _, Act.Resize _ -> AFTER_THE_SWITCH;
        };
    }

    private static int firstVersionOf(Change change) {
        return switch (change) {
            case Change.AddKey added -> added.kind() != Change.KeyKind.TREASURY ? 1 : 2;
            case Change.OfDescription described
            when !described.bank().charter().equals(Charter.EQUAL) -> AFTER_THE_SWITCH;
            case Change.AdmitBanks _, Change.SetClass _, Change.SetQuotas _ -> AFTER_THE_SWITCH;
            case Change.OfDescription described -> described.bank().treasuryKey() == null ? 1 : 2;
            case Change.SetParameter set -> FIRST_PARAMETERS.contains(set.parameter()) ? 1 : 2;
            case Change.Resize _, Change.ScheduleDays _ -> AFTER_THE_SWITCH;
            case Change.SuspendBank _,
                    Change.AddNode _,
                    Change.RemoveNode _,
                    Change.SwitchRules _,
                    Change.RevokeKey _,
                    Change.ReplaceNodeKey _,
                    Change.MoveNode _,
                    Change.RestNode _,
                    Change.LocateNode _ -> 1;
            case Change.RegisterAgents _ -> AFTER_THE_SWITCH;
        };
    }
}
