package meridian.testkit.chaos.traffic;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import meridian.testkit.chaos.history.Status;
import meridian.testkit.chaos.traffic.Api.Reply;

/// The calls for the returns of one payment. A return may be cancelled only if it was not resent while another waited
/// 7 s. A sender cannot see which gateway waited, or whether that was cut off from the bank's other one, so this asks
/// whether any gateway can have had such a wait.
final class Resends {
    private static final long WAIT_NANOS = Duration.ofSeconds(7).toNanos();

    /// An outage, in which a resend achieves nothing, counts for 2 s of the wait.
    private static final long UNRESENT_NANOS = Duration.ofSeconds(5).toNanos();

    private record Call(int part, String gateway, long sentNanos, long endedNanos, Reply reply) {
        boolean isAnswered() {
            return reply.code() == 200;
        }

        boolean foundItDead() {
            return reply.code() == 0 && reply.otherwise() == Status.FAILED;
        }
    }

    private final List<Call> calls = new ArrayList<>();

    synchronized void add(int part, String gateway, long sentNanos, long endedNanos, Reply reply) {
        calls.add(new Call(part, gateway, sentNanos, endedNanos, reply));
    }

    /// For a part of which some call has heard `DS02`.
    synchronized boolean excuseCancelOf(int part) {
        long heardNanos = calls.stream()
                .filter(call -> call.part == part && call.reply.text().contains("<Cd>DS02<"))
                .mapToLong(Call::endedNanos)
                .min()
                .orElseThrow();
        return calls.stream().anyMatch(other -> other.part != part && mayHaveOutwaited(other, part, heardNanos));
    }

    private boolean mayHaveOutwaited(Call waiter, int part, long heardNanos) {
        List<Call> since = calls.stream()
                .filter(call -> call.gateway.equals(waiter.gateway) && call.sentNanos >= waiter.sentNanos)
                .sorted(Comparator.comparingLong(Call::sentNanos))
                .toList();
        long endNanos = since.stream()
                .filter(Call::foundItDead)
                .mapToLong(Call::endedNanos)
                .reduce(heardNanos, Math::min);
        if (endNanos - waiter.sentNanos < WAIT_NANOS) return false;
        long resentNanos = waiter.sentNanos;
        for (Call call : since) {
            if (call.part != part || !call.isAnswered() || call.sentNanos > endNanos) continue;
            if (call.sentNanos - resentNanos >= UNRESENT_NANOS) return true;
            resentNanos = call.sentNanos;
        }
        return endNanos - resentNanos >= UNRESENT_NANOS;
    }
}
