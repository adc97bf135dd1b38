package meridian.cli.payment;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ConfirmedRoster;
import meridian.protocol.proof.RosterFile;

/// A command's `--timeout`, which all its calls share. It runs from the first call since any progress. Thread-safe.
public final class Deadline {
    /// For a gateway's answer to arrive, once its own time for the call has passed.
    private static final Duration GRACE = Duration.ofSeconds(1);

    /// In less, a gateway could not even prove a refusal.
    private static final Duration LEAST_WAIT = Duration.ofMillis(250);

    private final Duration timeout;
    private Duration allowed;
    private boolean isRunning;
    private long startedNanos;

    public Deadline(Duration timeout) {
        this(timeout, timeout);
    }

    private Deadline(Duration timeout, Duration allowed) {
        this.timeout = timeout;
        this.allowed = allowed;
    }

    /// Another, with the time that this one has left until its own first progress.
    Deadline rest() {
        return new Deadline(timeout, left());
    }

    /// The same again, not yet running.
    synchronized Deadline copy() {
        return new Deadline(timeout, allowed);
    }

    public synchronized void progressed() {
        isRunning = false;
        allowed = timeout;
    }

    /// Asks for the roster, and leaves at least half of the time to the command's own calls.
    public Optional<RosterFile> confirmedRoster(Cluster cluster) throws IOException {
        Optional<RosterFile> roster = ConfirmedRoster.ask(cluster, left().dividedBy(2));
        if (roster.isPresent()) progressed();
        return roster;
    }

    synchronized Duration left() {
        if (!isRunning) startedNanos = System.nanoTime();
        isRunning = true;
        Duration left = allowed.minusNanos(System.nanoTime() - startedNanos);
        return left.isNegative() ? Duration.ZERO : left;
    }

    /// How long a gateway may take over a call that begins now.
    Duration forGateway() {
        return Collections.max(List.of(left(), Collections.min(List.of(timeout, LEAST_WAIT))));
    }

    /// How long its whole answer may take.
    Duration forAnswer() {
        return forGateway().plus(GRACE);
    }
}
