package meridian.cli.banking;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import meridian.cli.Causes;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;

/// A read that may take hours, from whichever of a bank's gateways serves it. No timeout could tell that from a frozen
/// gateway, so the gateway is asked for its health meanwhile. One that is unwell is left for one that is well.
record LongRead(ClusterHttp http, List<Entry> gateways, String path) {
    /// A gateway gives up by itself when the nodes stop serving it.
    private static final Duration LONGEST = Duration.ofHours(12);

    private static final Duration LOOK_AGAIN = Duration.ofSeconds(1);
    private static final Duration SILENCE = Duration.ofSeconds(2);

    /// When there is no other gateway to go on to.
    private static final Duration LAST_SILENCE = Duration.ofSeconds(30);

    private static final int WELL = 200;
    private static final int NO_ANSWER = 0;

    interface Consumer<T> {
        T take(InputStream body) throws IOException;
    }

    /// The body is passed on once at most, so a failure within it is final.
    <T> T into(Consumer<T> consumer) throws InterruptedException {
        for (int i = 0; ; i++) {
            Entry gateway = gateways.get(i);
            boolean isLast = i == gateways.size() - 1;
            InputStream body;
            try {
                body = whileAlive(
                        gateway,
                        gateways.subList(i + 1, gateways.size()),
                        () -> http.open(gateway, ClusterHttp.request(gateway, path, LONGEST))
                                .body());
            } catch (ClusterHttp.Unanswered | ClusterHttp.NotNow | ClusterHttp.Denied | Silent e) {
                if (isLast) throw e;
                continue;
            }
            return whileAlive(gateway, List.of(), () -> {
                try (body) {
                    return consumer.take(body);
                }
            });
        }
    }

    private <T> T whileAlive(Entry gateway, List<Entry> others, Callable<T> step) throws InterruptedException {
        var task = new FutureTask<>(step);
        Thread.startVirtualThread(task);
        try {
            while (true) {
                try {
                    return task.get(LOOK_AGAIN.toMillis(), TimeUnit.MILLISECONDS);
                } catch (TimeoutException _) {
                    int health = healthOf(gateway, others.isEmpty() ? LAST_SILENCE : SILENCE);
                    boolean isLeft = health == NO_ANSWER
                            || (health != WELL && others.stream().anyMatch(other -> healthOf(other, SILENCE) == WELL));
                    if (isLeft && !task.isDone()) throw new Silent(gateway);
                }
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new CommandFailure(Causes.describe(e), e);
        } finally {
            task.cancel(true);
        }
    }

    private int healthOf(Entry gateway, Duration timeout) {
        return http.probe(gateway, "/health/" + gateway.bank(), timeout)
                .join()
                .map(HttpResponse::statusCode)
                .orElse(NO_ANSWER);
    }

    private static final class Silent extends CommandFailure {
        Silent(Entry gateway) {
            super(gateway + " has stopped answering at " + gateway.url());
        }
    }
}
