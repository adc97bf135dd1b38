package meridian.gateway.api;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import meridian.server.http.HttpError;
import meridian.server.http.Turns;

/// Lets a process make only a few reports at once. They share its cores and the nodes' searches, so of many that began
/// together none would end while its caller still waits.
final class ReportTurns {
    private final Turns turns;
    private final Duration patience;
    private final Duration longestTurn;

    /// @param longestTurn a report may rightly take hours, or hang on its bank's disk. After this it goes on without
    ///     its turn
    ReportTurns(int atOnce, Duration patience, Duration longestTurn) {
        turns = new Turns(atOnce);
        this.patience = patience;
        this.longestTurn = longestTurn;
    }

    /// One bank has at most half of them.
    static ReportTurns ofThisProcess() {
        int atOnce = 2 * Math.max(Tenant.MAX_REPORTS, Runtime.getRuntime().availableProcessors() / 4);
        return new ReportTurns(atOnce, Duration.ofSeconds(2), Duration.ofSeconds(30));
    }

    /// Blocks until it is made.
    ///
    /// @throws HttpError if no turn comes soon
    <T> T make(Supplier<T> report) {
        if (!turns.take(patience).join())
            throw new HttpError(429, "overloaded", "too many reports are under way at this process");
        var ended = new CompletableFuture<Void>();
        var _ = ended.completeOnTimeout(null, longestTurn.toNanos(), TimeUnit.NANOSECONDS)
                .thenRun(turns::giveBack);
        try {
            return report.get();
        } finally {
            ended.complete(null);
        }
    }
}
