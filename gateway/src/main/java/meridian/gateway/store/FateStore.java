package meridian.gateway.store;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import meridian.client.Feed;
import meridian.gateway.iso.Gist;
import meridian.gateway.letter.Ticket;
import org.jspecify.annotations.Nullable;

/// A bank's index of its credits and of the offers that it has seen end, by id, and of the payments from and to it by
/// their short names. It may lose its latest writes or all of them, but never an earlier one alone. The payments are
/// then read from the feed again.
public interface FateStore extends AutoCloseable {
    /// Bounds what another bank can make a look-up cost.
    int MOST_OF_A_NAME = 256;

    /// A payment, and the short name in its seal or of a key of `EarlierPayments`.
    record Named(long name, Fate fate) {}

    /// Where to go on reading the feed.
    record Position(long height, int restarts) {
        public static final Position START = new Position(1, Feed.PRESENT);
    }

    Position position();

    /// At most one for each paying bank.
    List<Fate> fatesOf(UUID id);

    /// The first [#MOST_OF_A_NAME] of each paying bank, so that none can hide another's.
    List<Fate> fatesNamed(long name);

    /// The last that this bank has paid.
    Optional<Fate> lastNamed(long name, int payer);

    void write(Map<UUID, List<Fate>> fates, List<Named> named, Position position);

    /// Empty unless this gateway has kept it.
    Optional<Gist> gistOf(Ticket.Ref offer);

    /// It follows from the offer, so no restart of the ledger voids it.
    void keepGist(Ticket.Ref offer, Gist gist);

    /// Drops all from this position's height on, and then takes that position.
    void rewind(Position position);

    /// False if release 5.0.0 has written it since it was last checked, so that it needs a [CreditRepair].
    boolean isChecked();

    void markChecked();

    /// Shows `each` the fates of one id after another, and gives the id after which to go on, or null at the end.
    ///
    /// @param after null to begin
    @Nullable
    UUID scan(@Nullable UUID after, int rows, Consumer<List<Fate>> each);

    void clear();

    @Override
    void close();
}
