package meridian.replica.restart;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.roster.Names;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// The banks and their governance keys at one place in the ledger.
///
/// @param restarts the ceremonies before that place. One may go back to a lower height
public record KnownBanks(long restarts, long height, List<Key> keys) implements Writable {
    public static final KnownBanks NONE = new KnownBanks(0, 0, List.of());

    public static final Comparator<KnownBanks> OLDEST_FIRST =
            Comparator.comparingLong(KnownBanks::restarts).thenComparingLong(KnownBanks::height);

    public record Key(String bank, PublicKey governance) implements Writable {
        @Override
        public void write(Writer out) {
            out.text(bank).put(governance);
        }
    }

    public static KnownBanks founders(Roster founding) {
        return new KnownBanks(0, 0, keysOf(founding));
    }

    public static KnownBanks of(Roster roster, long height, EpochChain epochs) {
        long epoch = roster.committee().epoch();
        long restarts = epochs.restarts().stream()
                .filter(restart -> restart.order().ends().getLast().epoch() < epoch)
                .count();
        return new KnownBanks(restarts, height, keysOf(roster));
    }

    /// Those of a plan's roster.
    public static KnownBanks of(Plan plan, EpochChain founding) {
        long height = plan.banks().certificate().statement().height();
        return of(plan.banks().roster(), height, founding.extend(plan.handovers()));
    }

    private static List<Key> keysOf(Roster roster) {
        return roster.banks().stream()
                .map(bank -> new Key(bank.name(), bank.governanceKey()))
                .toList();
    }

    public boolean isLaterThan(KnownBanks other) {
        return OLDEST_FIRST.compare(this, other) > 0;
    }

    /// By bank, the keys that have come into force since another place: its replacements, and the keys of banks that
    /// it lacks. Whatever came and went in between does not matter.
    public Map<String, PublicKey> since(KnownBanks other) {
        if (!isLaterThan(other)) return Map.of();
        return keys.stream()
                .filter(key -> !other.keys.contains(key))
                .collect(Collectors.toMap(Key::bank, Key::governance));
    }

    public static KnownBanks read(Reader in) {
        return new KnownBanks(
                in.u64(), in.u64(), in.list(Roster.MAX_BANKS, key -> new Key(Names.read(key), PublicKey.read(key))));
    }

    @Override
    public void write(Writer out) {
        out.u64(restarts).u64(height).list(keys);
    }
}
