package meridian.replica.membership;

import static meridian.protocol.wire.MalformedException.require;

import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// Named points in ledger time, each forgotten once it has passed. Immutable.
record Deadlines(SortedMap<String, Long> byName) implements Writable {
    static final Deadlines NONE = new Deadlines(Collections.emptySortedMap());
    private static final int MAX_ENTRIES = 1 << 21;
    private static final int MAX_NAME_BYTES = 128;

    boolean has(String name) {
        return byName.containsKey(name);
    }

    boolean isAhead(String name, long now) {
        return fullAt(name, now) > now;
    }

    Deadlines with(String name, long deadline, long now) {
        var kept = new TreeMap<>(byName);
        kept.values().removeIf(other -> other < now);
        kept.put(name, deadline);
        return new Deadlines(kept);
    }

    Deadlines without(String name) {
        var kept = new TreeMap<>(byName);
        kept.remove(name);
        return new Deadlines(kept);
    }

    Deadlines earlierBy(long span) {
        var moved = new TreeMap<>(byName);
        moved.replaceAll((_, deadline) -> deadline - span);
        return new Deadlines(moved);
    }

    /// Takes one use from an allowance of `burst` uses that regains one each `refill`. The deadline is when it is
    /// full again.
    Deadlines spend(String allowance, int burst, long refill, long now) {
        require(allows(allowance, burst, refill, now), "too many " + allowance + " in a short time: try again later");
        return charge(allowance, refill, now);
    }

    boolean allows(String allowance, int burst, long refill, long now) {
        return fullAt(allowance, now) + refill - now <= burst * refill;
    }

    /// Takes one use, as a debt if none is left.
    Deadlines charge(String allowance, long refill, long now) {
        return with(allowance, fullAt(allowance, now) + refill, now);
    }

    long fullAt(String allowance, long now) {
        return Math.max(now, byName.getOrDefault(allowance, now));
    }

    static Deadlines read(Reader in) {
        var byName = new TreeMap<String, Long>();
        for (int left = in.count(MAX_ENTRIES); left > 0; left--) byName.put(in.text(MAX_NAME_BYTES), in.u64());
        return new Deadlines(byName);
    }

    @Override
    public void write(Writer out) {
        out.list(byName.entrySet(), (o, entry) -> o.text(entry.getKey()).u64(entry.getValue()));
    }
}
