package meridian.cli.cluster;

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

/// Waits for a read that may take hours. No timeout could tell that from a frozen process, so the process is asked for
/// its health meanwhile.
public record Vigil(ClusterHttp http, String healthPath) {
    private static final Duration LOOK_AGAIN = Duration.ofSeconds(1);
    private static final Duration SILENCE = Duration.ofSeconds(2);

    /// When there is no other process to go on to.
    private static final Duration LAST_SILENCE = Duration.ofSeconds(30);

    private static final int WELL = 200;
    private static final int NO_ANSWER = 0;

    /// Runs the step, and returns its result.
    ///
    /// @throws Silent once the target answers nothing, or is unwell while one of the others is well
    public <T> T whileAlive(Entry target, List<Entry> others, Callable<T> step) throws InterruptedException {
        var task = new FutureTask<>(step);
        Thread.ofPlatform().daemon().start(task);
        try {
            while (true) {
                try {
                    return task.get(LOOK_AGAIN.toMillis(), TimeUnit.MILLISECONDS);
                } catch (TimeoutException _) {
                    int health = healthOf(target, others.isEmpty() ? LAST_SILENCE : SILENCE);
                    boolean isLeft = health == NO_ANSWER || (health != WELL && isAnyWell(others));
                    if (isLeft && !task.isDone()) throw new Silent(target);
                }
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new CommandFailure(Causes.describe(e), e);
        } finally {
            task.cancel(true);
        }
    }

    /// Whether the target is unwell while one of the others is well.
    public boolean isWorseThanAny(Entry target, List<Entry> others) {
        return !others.isEmpty() && healthOf(target, SILENCE) != WELL && isAnyWell(others);
    }

    private boolean isAnyWell(List<Entry> processes) {
        return processes.stream().anyMatch(each -> healthOf(each, SILENCE) == WELL);
    }

    private int healthOf(Entry target, Duration timeout) {
        return http.probe(target, healthPath, timeout)
                .join()
                .map(HttpResponse::statusCode)
                .orElse(NO_ANSWER);
    }

    public static final class Silent extends CommandFailure {
        Silent(Entry target) {
            super(target + " has stopped answering at " + target.url());
        }
    }
}
