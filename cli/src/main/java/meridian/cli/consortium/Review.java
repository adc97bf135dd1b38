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
    private static final int HEAD_OFFICE_CHARACTERS = 8;

    private Review() {}

    static void check(Change change, Cluster cluster) throws IOException {
        if (change instanceof Change.OfDescription described)
            requireOwnNames(described.bank(), OwnNodes.bestKnownRoster(cluster));
        if (change instanceof Change.SetParameter(var parameter, var value)) parameter.checkProposed(value);
        if (change instanceof Change.SwitchRules(int version, long height) && version > Genesis.LATEST_RULES) {
            Terminal.note("This build does not know version " + version + " of the rules. Its nodes stop at height "
                    + height + ", and no restart ceremony can pass that");
        }
    }

    /// A BIC that two banks claim names neither. An unlisted branch stands for its head office, and a name in small
    /// letters for the one in capitals, so a bank that took such a spelling would get the other's payments.
    static void requireOwnNames(BankDescription bank, Roster roster) {
        String bic = bank.bic();
        String headOffice = bic == null ? null : bic.substring(0, HEAD_OFFICE_CHARACTERS);
        Bank listed = roster.bankNamed(bank.name());
        boolean isItsOwnBranch = listed != null && Names.isSameBic(bic, listed.bic());
        for (Bank other : roster.banks()) {
            if (other.name().equals(bank.name())) continue;
            if (listed == null && other.name().equalsIgnoreCase(bank.name()))
                throw new CommandFailure(bank.name() + " differs from " + other.name() + " only in case");
            if (Names.isSameBic(bic, other.bic()) || (Names.isSameBic(headOffice, other.bic()) && !isItsOwnBranch))
                throw new CommandFailure(bank.name() + " claims the BIC " + bic + ", which is that of " + other.name());
        }
    }
}
