package meridian.cli.payment;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import org.jspecify.annotations.Nullable;

/// A bank's gateways, of which any takes any call. It stays with the one that serves, and makes the same call at the
/// next as soon as that one fails or has been silent for a moment. Any thread may call.
final class Addresses {
    interface Call<T> {
        T at(Entry gateway) throws InterruptedException;
    }

    /// What came back, and whether another attempt was made that may have had its effect.
    record Result<T>(T value, boolean hasOpenAttempt) {}

    private record Ending<T>(
            int position, @Nullable T value, @Nullable RuntimeException failure) {}

    private final List<Entry> gateways;
    private final long silenceNanos;
    private volatile int current;
    private final AtomicLongArray servedNanos;

    Addresses(List<Entry> gateways, Duration silence) {
        silenceNanos = silence.toNanos();
        this.gateways = gateways;
        servedNanos = new AtomicLongArray(
                gateways.stream().mapToLong(_ -> System.nanoTime()).toArray());
    }

    /// Returns the first value that `serves`, or else the first of those that say most. With none, it throws a failure:
    /// if there
    /// is one, that of an attempt which may have had its effect.
    ///
    /// @param addsNothing whether the second value shows that its attempt had no effect which the first leaves out
    <T> Result<T> call(Call<T> call, Predicate<T> serves, ToLongFunction<T> says, BiPredicate<T, T> addsNothing)
            throws InterruptedException {
        if (gateways.size() == 1) return new Result<>(call.at(gateways.getFirst()), false);
        BlockingQueue<Ending<T>> coming = new LinkedBlockingQueue<>();
        var attempts = new ArrayList<Thread>();
        var ended = new ArrayList<Ending<T>>();
        int first = current;
        try {
            while (ended.size() < gateways.size()) {
                int position = (first + attempts.size()) % gateways.size();
                if (attempts.size() < gateways.size()) attempts.add(start(call, position, coming));
                Ending<T> next = attempts.size() < gateways.size() ? beforeSilence(position, coming) : coming.take();
                if (next == null) continue;
                ended.add(next);
                if (next.value != null && serves.test(next.value)) {
                    current = next.position;
                    servedNanos.set(next.position, System.nanoTime());
                    return resultOf(next, ended, attempts.size(), addsNothing);
                }
                if (isFinal(next) && !(next.failure instanceof ClusterHttp.Denied) && attempts.size() == 1) break;
            }
        } finally {
            attempts.forEach(Thread::interrupt);
        }
        Ending<T> best = ended.stream()
                .filter(each -> each.value != null)
                .max(comparingLong(each -> says.applyAsLong(requireNonNull(each.value))))
                .or(() -> ended.stream()
                        .filter(each -> !isFinal(each) && !wasNeverSent(each))
                        .findFirst())
                .orElse(ended.getFirst());
        return resultOf(best, ended, attempts.size(), addsNothing);
    }

    /// The same for values that are all or nothing.
    ///
    /// @param didNothing whether a value shows that its attempt had no effect
    <T> Result<T> call(Call<T> call, Predicate<T> serves, Predicate<T> didNothing) throws InterruptedException {
        return call(call, serves, _ -> 0, (_, other) -> didNothing.test(other));
    }

    /// Calls that this gateway serves meanwhile show that it is only busy.
    private <T> @Nullable Ending<T> beforeSilence(int position, BlockingQueue<Ending<T>> coming)
            throws InterruptedException {
        for (long leftNanos = silenceNanos; leftNanos > 0; ) {
            Ending<T> next = coming.poll(leftNanos, TimeUnit.NANOSECONDS);
            if (next != null) return next;
            leftNanos = servedNanos.get(position) + silenceNanos - System.nanoTime();
        }
        return null;
    }

    private <T> Thread start(Call<T> call, int position, BlockingQueue<Ending<T>> coming) {
        return Thread.ofPlatform().daemon().start(() -> {
            try {
                coming.add(new Ending<>(position, call.at(gateways.get(position)), null));
            } catch (RuntimeException e) {
                coming.add(new Ending<>(position, null, e));
            } catch (InterruptedException _) {
                // Another gateway has answered.
            }
        });
    }

    private static <T> Result<T> resultOf(
            Ending<T> chosen, List<Ending<T>> ended, int attempts, BiPredicate<T, T> addsNothing) {
        T value = chosen.value;
        if (value == null) throw requireNonNull(chosen.failure);
        long harmless = ended.stream()
                .filter(each -> each.position != chosen.position)
                .filter(each ->
                        each.value != null ? addsNothing.test(value, each.value) : isFinal(each) || wasNeverSent(each))
                .count();
        return new Result<>(value, attempts - 1 > harmless);
    }

    private static boolean wasNeverSent(Ending<?> ending) {
        return ending.failure != null && ending.failure.getCause() instanceof ConnectException;
    }

    /// The gateway turned the call itself down, as another would unless the fault is the token's.
    private static boolean isFinal(Ending<?> ending) {
        return ending.failure != null
                && !(ending.failure instanceof ClusterHttp.Unanswered || ending.failure instanceof ClusterHttp.NotNow);
    }
}
