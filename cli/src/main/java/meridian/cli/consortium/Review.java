package meridian.cli.consortium;

import java.io.IOException;
import meridian.cli.CommandFailure;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.protocol.act.Change;
import meridian.protocol.genesis.BankDescription;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Names;
import meridian.protocol.roster.Roster;

/// Refuses to propose, approve or enact what the ledger would take, though it harms a bank that does nothing wrong.
final class Review {
    private Review() {}

    static void check(Change change, Cluster cluster) throws IOException {
        if (change instanceof Change.OfDescription described)
            requireOwnBic(described.bank(), OwnNodes.bestKnownRoster(cluster));
        if (change instanceof Change.SetParameter(var parameter, var value)) parameter.checkProposed(value);
        if (change instanceof Change.SwitchRules(int version, long height) && version > Genesis.LATEST_RULES) {
            Terminal.note("This build does not know version " + version + " of the rules. Its nodes stop at height "
                    + height + ", and no restart ceremony can pass that");
        }
    }

    /// A BIC that two banks claim names neither, so no pacs.008 could use it.
    static void requireOwnBic(BankDescription bank, Roster roster) {
        for (Bank other : roster.banks()) {
            if (!other.name().equals(bank.name()) && Names.isSameBic(bank.bic(), other.bic()))
                throw new CommandFailure(
                        bank.name() + " claims the BIC " + bank.bic() + ", which is that of " + other.name());
        }
    }
}
