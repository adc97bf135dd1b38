package meridian.cli.consortium;

import java.io.IOException;
import java.io.UncheckedIOException;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ConfirmedRoster;
import meridian.cli.csv.Spellings;
import meridian.protocol.genesis.Genesis;
import org.jspecify.annotations.Nullable;

/// The usual spelling of accounts that a user has written, for a command that otherwise needs no roster.
///
/// An earlier release could admit a bank whose name differs from a founder's only in case. So a name is changed only by
/// a roster that a quorum confirms.
public final class BankNames {
    private final Cluster cluster;
    private final Genesis genesis;
    private final Spellings founders;
    private @Nullable Spellings confirmed;

    public BankNames(Cluster cluster) throws IOException {
        this.cluster = cluster;
        genesis = cluster.genesis();
        founders = Spellings.of(genesis);
    }

    /// See [Spellings#accountText].
    public String account(String text) {
        String usual = founders.accountText(text);
        boolean isAsWritten = Spellings.bankOf(usual).equals(Spellings.bankOf(text));
        return isAsWritten ? usual : confirmed(text, usual).accountText(text);
    }

    private synchronized Spellings confirmed(String text, String usual) {
        if (confirmed != null) return confirmed;
        try {
            confirmed = ConfirmedRoster.ask(cluster)
                    .map(file -> Spellings.of(genesis, file.roster()))
                    .orElseThrow(() -> new CommandFailure(
                            "no gateway here sees a quorum to confirm that " + text + " means " + usual));
            return confirmed;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
