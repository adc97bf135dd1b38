package meridian.cli.consortium;

import java.io.IOException;
import meridian.cli.CommandFailure;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.protocol.act.Change;
import meridian.protocol.act.Proposal;
import meridian.protocol.genesis.BankDescription;
import meridian.protocol.genesis.NewForms;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.MalformedException;
import meridian.server.metrics.Build;

/// Refuses to propose, approve or enact what harms a bank that does nothing wrong.
final class Review {
    private Review() {}

    static void check(Change change, Cluster cluster) throws IOException {
        if (change instanceof Change.OfDescription described)
            requireOwnNames(described.bank(), OwnNodes.bestKnownRoster(cluster));
        if (change instanceof Change.AdmitBank)
            Roster.requireRoomFor(OwnNodes.bestKnownRoster(cluster).banks().size() + 1);
        if (change instanceof Change.ScheduleDays(var closing) && closing != null && !closing.agreesWithOwnData()) {
            throw new CommandFailure("the proposal's offsets are not those that this JDK has for " + closing.zone()
                    + "; update the older of the two JDKs");
        }
        if (change instanceof Change.SetParameter(var parameter, var value)) parameter.checkProposed(value);
        if (change instanceof Change.SwitchRules rules && rules.version() > Build.THIS.rulesKnown()) {
            Terminal.note("This build does not know version " + rules.version() + " of the rules. Its nodes stop at the"
                    + " switch, and no restart ceremony can pass that");
        }
    }

    /// A lying leader could enact an admission in the form of an earlier release without the check of its names.
    static void requirePresentForm(Proposal proposal) {
        if (proposal.change() instanceof Change.OfDescription && !proposal.needsOwnNames()) throw madeEarlier();
        requireNoMotion(proposal.change());
    }

    /// The file of an earlier release cannot say who is ready for a switch, or list all the agents that it enters.
    static void requireNoMotion(Change change) {
        if (needsMotion(change)) throw madeEarlier();
    }

    static boolean needsMotion(Change change) {
        return change instanceof Change.RegisterAgents
                || change instanceof Change.AdmitBanks
                || (change instanceof Change.SwitchRules rules && NewForms.holdUnder(rules.version()));
    }

    private static CommandFailure madeEarlier() {
        return new CommandFailure("an earlier release made this proposal, so propose it again with this one");
    }

    /// The ledger would refuse it too, but only after the banks have approved it.
    static void requireOwnNames(BankDescription bank, Roster roster) {
        try {
            bank.requireOwnNames(roster);
        } catch (MalformedException refusal) {
            throw new CommandFailure(String.valueOf(refusal.getMessage()), refusal);
        }
    }
}
