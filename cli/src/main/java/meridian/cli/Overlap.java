package meridian.cli;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Gatherer;
import java.util.stream.Gatherer.Downstream;
import meridian.transport.loop.SpareThreads;

/// Like [java.util.stream.Gatherers#mapConcurrent], on ordinary threads. See `journal/bugs/layout-hangs.md`.
public final class Overlap<R> {
    private static final ExecutorService THREADS = SpareThreads.named("overlap");

    private final Queue<Future<R>> underWay = new ArrayDeque<>();

    private Overlap() {}

    /// Results keep their order. A failure interrupts the work that is still under way.
    public static <T, R> Gatherer<T, ?, R> map(int atOnce, Function<T, R> work) {
        return Gatherer.<T, Overlap<R>, R>ofSequential(
                Overlap::new,
                Gatherer.Integrator.ofGreedy((overlap, element, downstream) -> {
                    overlap.underWay.add(THREADS.submit(() -> work.apply(element)));
                    return overlap.passOn(atOnce - 1, downstream);
                }),
                (overlap, downstream) -> overlap.passOn(0, downstream));
    }

    private boolean passOn(int mostLeft, Downstream<? super R> downstream) {
        boolean goesOn = false;
        try {
            while (underWay.size() > mostLeft
                    || (!underWay.isEmpty() && underWay.element().isDone())) {
                if (!downstream.push(resultOf(underWay.element()))) return false;
                var _ = underWay.remove();
            }
            goesOn = true;
            return true;
        } finally {
            while (!goesOn && !underWay.isEmpty()) underWay.remove().cancel(true);
        }
    }

    private R resultOf(Future<R> coming) {
        try {
            return coming.get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof RuntimeException cause) throw cause;
            throw new IllegalStateException(e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CommandFailure("it was interrupted", e);
        }
    }
}
