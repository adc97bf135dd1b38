package meridian.gateway.store;

import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// How the credits and their names are divided by age. Each key is of the *volume* that was last when it was
/// written. So a trim drops whole files, and a restart ceremony only notes where the volumes so far end.
///
/// @param all by their numbers, also those that are gone
/// @param first the number of the oldest that is left
/// @param keptNames the names of so many of the first volumes stay for good
/// @param sinceMs from when the last one's age counts, or 0 until the ledger has switched to version 5
record Volumes(List<Volume> all, int first, int keptNames, long sinceMs) implements Writable {
    static final Volumes ONE = new Volumes(List.of(new Volume(0, 0)), 0, 0, 0);

    /// @param fromHeight the first that it has
    /// @param fromMs no earlier volume has an entry of a later ledger time. It is 0 if a ceremony has begun it, and
    ///     so has voided what they have from its height on
    record Volume(long fromHeight, long fromMs) implements Writable {
        boolean isDated() {
            return fromMs > 0;
        }

        @Override
        public void write(Writer out) {
            out.u64(fromHeight).u64(fromMs);
        }
    }

    int last() {
        return all.size() - 1;
    }

    /// What was written in this volume of this height, or a later one, is void.
    long voidFrom(int number) {
        long lowest = Long.MAX_VALUE;
        for (int later = number + 1; later < all.size(); later++) {
            if (!all.get(later).isDated()) lowest = Math.min(lowest, all.get(later).fromHeight);
        }
        return lowest;
    }

    CreditFloor floor() {
        Volume oldest = all.get(first);
        return new CreditFloor(Math.min(oldest.fromHeight, voidFrom(first)), oldest.fromMs);
    }

    Volumes rewoundTo(long height) {
        return new Volumes(with(new Volume(height, 0)), first, keptNames, sinceMs);
    }

    Volumes agingFrom(long nowMs) {
        return new Volumes(all, first, keptNames, nowMs);
    }

    Volumes followedBy(Volume next) {
        return new Volumes(with(next), first, keptNames, sinceMs);
    }

    /// Without those that have nothing after this time.
    ///
    /// @param keepsFirstNames whether the names from before the first dated volume stay
    Volumes trimmedTo(long timeMs, boolean keepsFirstNames) {
        int oldest = first;
        int kept = keptNames;
        for (int number = first + 1; number < all.size(); number++) {
            Volume each = all.get(number);
            if (!each.isDated()) continue;
            if (each.fromMs > timeMs) break;
            if (oldest == 0 && keepsFirstNames) kept = number;
            oldest = number;
        }
        return oldest == first ? this : new Volumes(all, oldest, kept, sinceMs);
    }

    private List<Volume> with(Volume next) {
        return Stream.concat(all.stream(), Stream.of(next)).toList();
    }

    static Volumes read(Reader in) {
        return new Volumes(
                in.list(in.remaining(), each -> new Volume(each.u64(), each.u64())), in.u32(), in.u32(), in.u64());
    }

    @Override
    public void write(Writer out) {
        out.list(all).u32(first).u32(keptNames).u64(sinceMs);
    }
}
