package meridian.client.core.trust;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import meridian.client.UnavailableException;
import meridian.client.core.port.Environment;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Peer;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.port.Loop;
import meridian.protocol.port.Network;

/// The height below which a read may not hold. Another gateway may have returned any certified height, so the members
/// are polled for the highest that each may have signed.
///
/// Any 2f+1 of them include an honest signer of every certificate, so the highest of their reports is at or above all
/// that was certified when the poll was sent. That rests on no clock, and not on which gateway writes. A liar may
/// report a height that never comes, so one counts only once it is certified or f+1 members have reached it. Even
/// they report blocks that a new view may drop, so a read that waits long for such a height polls again.
public final class Floor {
    /// While a poll is unanswered, reads gather for this long to share the next.
    private static final long GATHERING_NANOS = 5_000_000;

    /// A read that finds no poll under way sends one at once, but only so often. Members answer on the thread that
    /// orders payments, and nearby ones would otherwise be polled thousands of times a second.
    private static final int PROMPT_POLLS_PER_SECOND = 50;

    private static final Duration PROMPT_POLLS_SAVED = Duration.ofSeconds(10);

    /// Longer than a block takes from its first vote to a standby.
    private static final long DOUBT_NANOS = 200_000_000;

    /// How much longer patient reads wait before a second poll. The farthest member answers the first by then.
    private static final long PATIENCE_NANOS = 50_000_000;

    /// How long a gateway that has just started tries to learn from a quorum what its last life may have returned.
    private static final long FIRST_LOOK_NANOS = 500_000_000;

    private static final int MAX_ROUNDS = 32;
    private static final int MAX_WAITING = 65_536;

    /// What a read must not fall below, beside its `minHeight`.
    public enum Reader {
        /// The answers of every gateway, for which the members are asked.
        OF_ANY_GATEWAY,
        /// Those of this gateway.
        OF_THIS_GATEWAY,
        /// Nothing, since no caller sees it.
        IN_THE_BACKGROUND
    }

    private record Waiter(long sinceNanos, long deadlineNanos, boolean isPatient, CompletableFuture<Long> floor) {}

    /// @param reports each member's first since this poll, which is its lowest
    private record Round(long number, Map<String, Long> reports, List<Waiter> waiters) {
        boolean isPatient() {
            return waiters.stream().allMatch(Waiter::isPatient);
        }
    }

    /// A read at a polled height that has no certificate yet.
    private record Hopeful<T>(
            long height,
            long sinceNanos,
            long minHeight,
            long deadlineNanos,
            LongFunction<CompletableFuture<T>> read,
            CompletableFuture<T> result) {
        Hopeful<T> at(long nextHeight, long nowNanos) {
            return new Hopeful<>(nextHeight, nowNanos, minHeight, deadlineNanos, read, result);
        }
    }

    private final Loop loop;
    private final Network network;
    private final Certificates certificates;
    private final Fitness fitness;
    private final ArrayDeque<Round> rounds = new ArrayDeque<>();
    private final ArrayDeque<Hopeful<?>> hopefuls = new ArrayDeque<>();
    private final Map<String, Long> latestReports = new HashMap<>();
    private final Backoff silence = new Backoff(Duration.ofMillis(50), Duration.ofMillis(500));
    private final TokenBucket promptPolls;
    private List<Waiter> gathered = new ArrayList<>();
    private int waiting;
    private long lastNumber;
    private long nextPollNanos;
    private boolean pollPlanned;

    private long firstConfirmed;
    private long lastConfirmed;
    private long highestEarly;
    private long highestReturned;
    private long highestGiven;
    private final StoredHeights stored;

    /// Whether a batch of this life has been certified, and so above all that an earlier life can have returned.
    private boolean hasCaughtUp;

    public Floor(Environment environment, Certificates certificates, Fitness fitness) {
        this.fitness = fitness;
        stored = new StoredHeights(environment.store(), certificates);
        this.loop = environment.loop();
        this.network = environment.network();
        this.certificates = certificates;
        // An answer to an earlier life's poll must not pass for one to this life's.
        lastNumber = environment.random().nextLong(1L << 62);
        nextPollNanos = loop.nanoTime();
        promptPolls = new TokenBucket(PROMPT_POLLS_PER_SECOND, PROMPT_POLLS_SAVED, loop.nanoTime());
    }

    /// Runs a read that begins now at its floor.
    ///
    /// @param isPatient it would rather wait for the farthest members than have all polled twice
    public <T> CompletableFuture<T> above(
            long minHeight,
            Reader reader,
            boolean isPatient,
            long deadlineNanos,
            LongFunction<CompletableFuture<T>> read) {
        CompletableFuture<Long> floor = switch (minHeight == 0 ? Reader.OF_ANY_GATEWAY : reader) {
            case OF_ANY_GATEWAY -> polled(minHeight, isPatient, deadlineNanos);
            case OF_THIS_GATEWAY -> own(Math.max(minHeight, Math.max(highestGiven, firstConfirmed)), deadlineNanos);
            case IN_THE_BACKGROUND -> completedFuture(minHeight);
        };
        return floor.thenCompose(height -> {
            CompletableFuture<T> result = read.apply(height);
            if (height > Math.max(minHeight, certifiedHeight()))
                hopefuls.add(new Hopeful<>(height, loop.nanoTime(), minHeight, deadlineNanos, read, result));
            return result;
        });
    }

    /// Its folder may be new or an old copy, so only a quorum can say how high an earlier life has answered.
    private CompletableFuture<Long> own(long least, long deadlineNanos) {
        if (hasCaughtUp || firstConfirmed > 0) return completedFuture(least);
        return polled(least, false, deadlineNanos).exceptionally(_ -> {
            throw new UnavailableException(
                    "no quorum has answered since this gateway started, so it cannot tell what it answered before");
        });
    }

    /// Asks a quorum how high an earlier life can have answered, while there is one to ask.
    public void catchUp() {
        if (hasCaughtUp || firstConfirmed > 0 || !fitness.hasQuorum()) return;
        var _ = confirm(loop.nanoTime() + FIRST_LOOK_NANOS);
    }

    /// A batch that this life signed has been certified, and so after all that an earlier life returned. Its
    /// height is above all that was certified before it was signed, which serves reads that no quorum answers.
    public void ownBatchApplied(long signedNanos, long height) {
        hasCaughtUp = true;
        if (waiting == 0) return;
        long now = loop.nanoTime();
        take(waiter -> signedNanos - waiter.sinceNanos > 0 && now - waiter.sinceNanos >= DOUBT_NANOS)
                .forEach(waiter -> loop.post(() -> waiter.floor.complete(height)));
    }

    private CompletableFuture<Long> polled(long minHeight, boolean isPatient, long deadlineNanos) {
        return confirm(isPatient, deadlineNanos)
                .thenApply(confirmed -> Math.max(confirmed, Math.max(minHeight, certifiedHeight())));
    }

    /// Whether the ledger is at this height or an honest member has reached it.
    public boolean isReached(long height) {
        return height <= Math.max(lastConfirmed, certifiedHeight());
    }

    /// The highest height that is known to have a certificate of any kind.
    public long certifiedHeight() {
        return Math.max(certificates.height(), Math.max(highestEarly, highestReturned));
    }

    /// The same, with the certificates of an earlier life, to which a read's floor may be raised.
    public long certifiedOrStoredHeight() {
        boolean isPastThem = hasCaughtUp || (firstConfirmed > 0 && certificates.height() >= firstConfirmed);
        return isPastThem ? certifiedHeight() : Math.max(certifiedHeight(), stored.highest());
    }

    /// A caller was given this height on other grounds than a certificate that this gateway holds.
    public void returned(long height) {
        highestReturned = Math.max(highestReturned, give(height));
    }

    /// A caller may be given this height.
    public long give(long height) {
        highestGiven = Math.max(highestGiven, height);
        return height;
    }

    public long highestGiven() {
        return highestGiven;
    }

    /// The lowest state that may answer a read with this floor. In an outage the nodes that are left may lack the
    /// newest certificate, and then it need only be below nothing that a caller has had here.
    public long leastState(long minHeight) {
        long newest = certificates.height();
        return Math.max(minHeight, fitness.lacksQuorum() ? Math.min(newest, highestGiven) : newest);
    }

    /// A restart ceremony has voided every height above this one.
    public void restarted(long lastHeight) {
        highestReturned = Math.min(highestReturned, lastHeight);
        highestGiven = Math.min(highestGiven, lastHeight);
        firstConfirmed = Math.min(firstConfirmed, lastHeight);
        lastConfirmed = Math.min(lastConfirmed, lastHeight);
    }

    /// The height of the highest early certificate that is held, or 0.
    void heldEarly(long height) {
        highestEarly = height;
    }

    /// A height at or above every one that is certified now.
    public CompletableFuture<Long> confirm(long deadlineNanos) {
        return confirm(false, deadlineNanos);
    }

    private CompletableFuture<Long> confirm(boolean isPatient, long deadlineNanos) {
        if (waiting >= MAX_WAITING) return CompletableFuture.failedFuture(new UnavailableException("too many reads"));
        var waiter = new Waiter(loop.nanoTime(), deadlineNanos, isPatient, new CompletableFuture<>());
        gathered.add(waiter);
        waiting++;
        if (rounds.size() < MAX_ROUNDS) planPoll();
        return waiter.floor;
    }

    /// Whether a member of the present committee has answered a poll, about the present epoch.
    public boolean counts(Peer.Node from, ClientMessage.Polled report) {
        Committee committee = certificates.epochs().current();
        return report.epoch() == committee.epoch()
                && committee.seatOf(from.name()) != Committee.NO_SEAT
                && report.number() <= lastNumber;
    }

    public long lastPoll() {
        return lastNumber;
    }

    public void reported(Peer.Node from, ClientMessage.Polled report) {
        if (!counts(from, report)) return;
        Committee committee = certificates.epochs().current();
        latestReports.put(from.name(), report.height());
        for (Round round : rounds) {
            boolean isNews =
                    round.number <= report.number() && round.reports.putIfAbsent(from.name(), report.height()) == null;
            // If these are all who answer, only their next reports can vouch for the highest.
            if (isNews && round.reports.size() == committee.quorum() && !round.isPatient()) planPoll();
        }
        settle();
    }

    /// Reports are about one epoch.
    public void committeeChanged() {
        latestReports.clear();
        rounds.forEach(round -> round.reports.clear());
        if (waiting > 0) planPoll();
    }

    /// Members have come back.
    public void retrySoon() {
        silence.reset();
        nextPollNanos = loop.nanoTime();
    }

    public void tick() {
        while (!hopefuls.isEmpty() && isDue(hopefuls.element())) doubt(hopefuls.remove());
        if (waiting == 0) return;
        settle();
        long now = loop.nanoTime();
        fail(
                waiter -> waiter.deadlineNanos - now <= 0,
                "no quorum confirmed the bank's height; a caller that knows it passes min_height and own_floor,"
                        + " though only a quorum can call an id unused");
        if (waiting > 0 && now - nextPollNanos >= 0) {
            poll();
            nextPollNanos = now + silence.failed();
        }
    }

    public void failAll(String cause) {
        fail(_ -> true, cause);
    }

    private boolean isDue(Hopeful<?> hopeful) {
        return hopeful.result.isDone() || loop.nanoTime() - hopeful.sinceNanos >= DOUBT_NANOS;
    }

    /// A later poll serves an earlier read as well, so if its floor is lower, the read is also tried there.
    private <T> void doubt(Hopeful<T> hopeful) {
        if (hopeful.result.isDone() || hopeful.height <= Math.max(hopeful.minHeight, certifiedHeight())) return;
        var _ = polled(hopeful.minHeight, false, hopeful.deadlineNanos).thenAccept(height -> {
            if (height < hopeful.height && !hopeful.result.isDone()) {
                var _ = hopeful.read.apply(height).thenAccept(hopeful.result::complete);
            }
            hopefuls.add(hopeful.at(Math.min(height, hopeful.height), loop.nanoTime()));
        });
    }

    private void planPoll() {
        if (pollPlanned) return;
        pollPlanned = true;
        boolean isUrgent = rounds.isEmpty() && promptPolls.tryTake(1, loop.nanoTime());
        Runnable task = () -> {
            pollPlanned = false;
            if (waiting > 0) poll();
        };
        if (isUrgent) loop.post(task);
        else loop.after(GATHERING_NANOS, task);
    }

    public void poll() {
        lastNumber++;
        if (!gathered.isEmpty()) {
            // A later poll serves an earlier read as well.
            if (rounds.size() == MAX_ROUNDS) gathered.addAll(0, rounds.removeLast().waiters);
            rounds.add(new Round(lastNumber, new HashMap<>(), gathered));
            gathered = new ArrayList<>();
            if (rounds.size() == 1)
                nextPollNanos =
                        loop.nanoTime() + silence.failed() + (rounds.element().isPatient() ? PATIENCE_NANOS : 0);
        }
        network.broadcast(Nodes.peersOf(certificates.epochs().current()), new ClientMessage.Poll(lastNumber));
    }

    private void settle() {
        Committee committee = certificates.epochs().current();
        while (!rounds.isEmpty() && rounds.element().reports.size() >= committee.quorum()) {
            long height = sorted(rounds.element().reports)[committee.quorum() - 1];
            long vouched = sorted(latestReports)[latestReports.size() - 1 - committee.faults()];
            if (height > Math.max(vouched, certifiedHeight())) return;
            List<Waiter> waiters = rounds.remove().waiters;
            waiting -= waiters.size();

            if (firstConfirmed == 0 && !hasCaughtUp) firstConfirmed = height;
            lastConfirmed = height;
            silence.reset();
            waiters.forEach(waiter -> waiter.floor.complete(height));
            if (!gathered.isEmpty()) planPoll();
        }
    }

    private static long[] sorted(Map<String, Long> reports) {
        return reports.values().stream().mapToLong(Long::longValue).sorted().toArray();
    }

    private void fail(Predicate<Waiter> which, String cause) {
        take(which).forEach(waiter -> waiter.floor.completeExceptionally(new UnavailableException(cause)));
    }

    private List<Waiter> take(Predicate<Waiter> which) {
        var taken = new ArrayList<Waiter>();
        gathered.removeIf(waiter -> which.test(waiter) && taken.add(waiter));
        rounds.forEach(round -> round.waiters.removeIf(waiter -> which.test(waiter) && taken.add(waiter)));
        rounds.removeIf(round -> round.waiters.isEmpty());
        waiting -= taken.size();
        return taken;
    }
}
