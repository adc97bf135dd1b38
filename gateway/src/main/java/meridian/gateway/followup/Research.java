package meridian.gateway.followup;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import meridian.gateway.shard.Shard;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;

/// Runs rules until their [FactSheet]s have all that they read. It gathers facts on the bank's hub, and leaves the
/// rules themselves to each request's executor, since a large request would hold the bank's payments up.
final class Research {
    /// One rule at work.
    ///
    /// @param patience gives the time for each fetch
    /// @param then hears on the hub what the rule has given, or why it has failed
    record Task<T>(
            FactSheet sheet,
            Function<FactSheet, T> rule,
            Executor executor,
            Supplier<Duration> patience,
            BiConsumer<@Nullable T, @Nullable Throwable> then) {}

    /// A task that waits for facts.
    private static final class Round {
        final Task<?> task;
        int outstanding;

        Round(Task<?> task, int outstanding) {
            this.task = task;
            this.outstanding = outstanding;
        }
    }

    private sealed interface Event {}

    private record Lacks(Task<?> task, List<Wanted<?>> missing) implements Event {}

    private record Fetched<T>(
            Round round,
            Wanted<T> wanted,
            @Nullable T fact,
            @Nullable Throwable failure) implements Event {
        void file() {
            if (fact != null) round.task.sheet.file(wanted, fact);
            else round.task.sheet.fileFailure(wanted, requireNonNull(failure));
        }
    }

    private record Ended<T>(
            Task<T> task, @Nullable T result, @Nullable Throwable failure) implements Event {
        void tell() {
            task.then.accept(result, failure);
        }
    }

    private final FactFinder finder;
    private final Shard<Event> shard;

    /// Those of this turn that lack the newest height, for all of which the members are asked once.
    private final List<Round> forHeight = new ArrayList<>();

    Research(Loop hub, FactFinder finder) {
        this.finder = finder;
        shard = new Shard<>(hub, new Shard.Worker<>() {
            @Override
            public void take(Event event) {
                step(event);
            }

            @Override
            public void flush() {
                if (!forHeight.isEmpty()) fetch(new Wanted.NewestHeight(), List.copyOf(forHeight));
                forHeight.clear();
            }
        });
    }

    /// Any thread may call it.
    <T> void run(Task<T> task) {
        try {
            task.executor.execute(() -> shard.send(tried(task)));
        } catch (RuntimeException e) {
            shard.send(new Ended<>(task, null, e));
        }
    }

    /// What one request makes a call throw must fail that request, and not end the bank's messages.
    static <T> CompletableFuture<T> begun(Supplier<CompletableFuture<T>> call) {
        try {
            return call.get();
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private static <T> Event tried(Task<T> task) {
        try {
            Optional<T> result = task.sheet.tryRule(task.rule);
            return result.isPresent()
                    ? new Ended<>(task, result.get(), null)
                    : new Lacks(task, task.sheet.takeMissing());
        } catch (RuntimeException e) {
            return new Ended<>(task, null, e);
        }
    }

    private void step(Event event) {
        switch (event) {
            case Lacks(Task<?> task, List<Wanted<?>> missing) -> {
                var round = new Round(task, missing.size());
                for (Wanted<?> each : missing) {
                    if (each instanceof Wanted.NewestHeight) forHeight.add(round);
                    else fetch(each, List.of(round));
                }
            }
            case Fetched<?> fetched -> {
                fetched.file();
                if (--fetched.round.outstanding == 0) run(fetched.round.task);
            }
            case Ended<?> ended -> ended.tell();
        }
    }

    private <T> void fetch(Wanted<T> wanted, List<Round> rounds) {
        Duration patience = Collections.max(
                rounds.stream().map(round -> round.task.patience.get()).toList());
        var _ = begun(() -> finder.fetch(wanted, rounds.getFirst().task.executor, patience))
                .whenComplete((fact, failure) -> shard.sendAll(rounds.stream()
                        .map(round -> new Fetched<>(round, wanted, fact, failure))
                        .toList()));
    }
}
