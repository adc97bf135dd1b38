package meridian.gateway.exchange;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import meridian.client.Feed;

/// A payee's index of its credits, and of the offers that it has seen end, by id. It may lose its latest writes or all
/// of
/// them, but never an earlier one alone. The credits are then read from the feed again.
public interface FateStore {
    /// Where to go on reading the feed.
    record Position(long height, int restarts) {
        public static final Position START = new Position(1, Feed.PRESENT);
    }

    Position position();

    /// At most one for each paying bank.
    List<Fate> fatesOf(UUID id);

    void write(Map<UUID, List<Fate>> fates, Position position);

    /// Of the bank's own payments with this `Identity.alias`. Any of them may be forgotten.
    default List<UUID> uetrsOf(UUID alias) {
        return List.of();
    }

    default void writeUetrs(UUID alias, List<UUID> uetrs) {}

    void clear();
}
