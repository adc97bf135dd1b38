package meridian.cli.consortium;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ConfirmedRoster;
import meridian.cli.csv.Spellings;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.RosterFile;
import org.jspecify.annotations.Nullable;

/// The usual spelling of accounts that a user has written, for a command that otherwise needs no roster.
///
/// An earlier release could admit a bank whose name differs from a founder's only in case. So a name is changed only by
/// a roster that a quorum confirms.
public final class BankNames {
    private final Cluster cluster;
    private final Genesis genesis;
    private final Spellings founders;
    private final Confirmation confirmation;
    private boolean hasAsked;
    private @Nullable Spellings confirmed;

    public interface Confirmation {
        /// As [ConfirmedRoster#ask(Cluster)].
        Optional<RosterFile> ask(Cluster cluster) throws IOException;
    }

    public BankNames(Cluster cluster) throws IOException {
        this(cluster, ConfirmedRoster::ask);
    }

    public BankNames(Cluster cluster, Confirmation confirmation) throws IOException {
        this.cluster = cluster;
        this.confirmation = confirmation;
        genesis = cluster.genesis();
        founders = Spellings.of(genesis);
    }

    /// See [Spellings#accountText].
    public String account(String text) {
        long number = AccountId.parse(text, _ -> 0).number();
        return bank(Spellings.bankOf(text)) + "-" + number;
    }

    /// A name that no bank is known to have stays as it is, for a gateway to judge.
    public String bank(String written) {
        if (founders.banks().contains(written) || cluster.gatewayOf(written).isPresent()) return written;
        Spellings all = confirmed();
        Spellings known = all == null ? founders : all;
        int index = known.bankIndex(written);
        if (index < 0) return written;
        String usual = known.banks().get(index);
        if (all != null) return usual;
        throw new CommandFailure("no gateway here sees a quorum to confirm that " + written + " means " + usual);
    }

    private synchronized @Nullable Spellings confirmed() {
        if (hasAsked) return confirmed;
        hasAsked = true;
        try {
            confirmed = confirmation
                    .ask(cluster)
                    .map(file -> Spellings.of(genesis, file.roster()))
                    .orElse(null);
            return confirmed;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
