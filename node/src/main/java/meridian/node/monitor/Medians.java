package meridian.node.monitor;

import java.util.Collection;
import java.util.List;
import java.util.function.ToLongFunction;
import meridian.protocol.message.MonitorMessage.Lateness;

/// Lower medians, which are zero for nothing.
final class Medians {
    private Medians() {}

    static <T> long of(Collection<T> items, ToLongFunction<T> value) {
        long[] sorted = items.stream().mapToLong(value).sorted().toArray();
        return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
    }

    /// Each account counts once, however often it names the member.
    static Lateness lateness(String member, List<List<Lateness>> accounts) {
        List<Lateness> seen = accounts.stream()
                .flatMap(account -> account.stream()
                        .filter(one -> one.member().equals(member))
                        .limit(1))
                .toList();
        return new Lateness(
                member,
                of(seen, Lateness::voteMicros),
                of(seen, Lateness::commitMicros),
                of(seen, Lateness::roundTripMicros));
    }
}
