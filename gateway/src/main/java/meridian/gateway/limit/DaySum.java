package meridian.gateway.limit;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import meridian.client.Lineage;
import meridian.client.UnavailableException;
import meridian.gateway.iso.ReservedRow;
import meridian.gateway.limit.CountMarks.Counted;
import meridian.protocol.crypto.Hash;
import org.jspecify.annotations.Nullable;

/// One gateway's part in one token's sum, for one day and one lineage. It pays only out of its *hand*, which it fills
/// by [Draws] and empties into them again when it has no use for it. Any thread may call it.
final class DaySum {
    private static final Duration TICK = Duration.ofSeconds(1);

    /// Debits that wait for a draw, or for the proof that there is nothing to draw.
    private static final class Request {
        final List<Debit> debits;
        final Set<Counted> free;
        final CompletableFuture<BitSet> refused = new CompletableFuture<>();

        /// Whether the row has been seen since it came.
        boolean isCurrent;

        Request(List<Debit> debits, Set<Counted> free) {
            this.debits = debits;
            this.free = free;
        }
    }

    /// Which debits of a request fit, and what they would take.
    private record Choice(Set<Counted> taken, long cost, BitSet refused) {}

    final int day;
    final CountMarks marks;

    private final Bookkeeper books;
    private final Draws draws;
    private final Runnable confirmDay;
    private final SpendingPace pace = new SpendingPace();
    private final List<Request> waiting = new ArrayList<>();
    private final List<CompletableFuture<?>> awaitingRest = new ArrayList<>();
    private Draws.End end = Draws.End.EMPTY;
    private boolean isEndStale = true;

    /// It has been sent, and has no answer yet.
    private Draws.@Nullable Claim open;

    private long limit;
    private long hand;
    private long confirmedHeight;
    private long confirmedUntilNanos;
    private boolean isBusy;
    private boolean isTicking;
    private boolean isLeaving;
    private boolean isClosed;

    /// @param confirmDay has [#confirmed] called again, if it is still this day
    DaySum(String token, int day, Hash key, Bookkeeper books, Runnable confirmDay) {
        this.day = day;
        this.books = books;
        this.confirmDay = confirmDay;
        draws = new Draws(ReservedRow.named("sum of " + token, day), books);
        marks = new CountMarks(books, key, this::refund);
        confirmedUntilNanos = books.loop().nanoTime();
    }

    Lineage lineage() {
        return books.gateway().lineage();
    }

    /// A quorum has shown this height to be of its day, which lasts at least until then.
    synchronized void confirmed(long height, long untilNanos) {
        confirmedHeight = Math.max(confirmedHeight, height);
        if (untilNanos - confirmedUntilNanos > 0) confirmedUntilNanos = untilNanos;
    }

    synchronized boolean isConfirmed() {
        return !isClosed
                && confirmedUntilNanos - books.loop().nanoTime() > 0
                && !books.gateway().isOutdated();
    }

    /// Takes all of them out of its hand, or none.
    synchronized boolean takeAtOnce(List<Debit> debits, Set<Counted> free, long most) {
        if (!isConfirmed()) return false;
        limit = most;
        Choice choice = choose(debits, free, Math.min(hand, room()));
        if (!choice.refused.isEmpty()) return false;
        take(choice);
        if (hand < ahead(0) / 2) wake();
        return true;
    }

    /// Takes those that fit into the sum, and gives the positions of the others. The caller may end the wait by
    /// completing the future.
    ///
    /// @param free those that need not be counted
    synchronized CompletableFuture<BitSet> take(List<Debit> debits, Set<Counted> free, long most) {
        limit = most;
        var request = new Request(debits, free);
        waiting.add(request);
        wake();
        return request.refused;
    }

    /// What the bank's gateways have drawn, without what is in this one's hand.
    CompletableFuture<Long> used() {
        return marks.flushed()
                .thenComposeAsync(_ -> readEnd(), books.loop()::post)
                .thenApply(read -> {
                    synchronized (this) {
                        return Math.max(0, (read.place() > end.place() ? read : end).drawn() - hand);
                    }
                });
    }

    /// Draws nothing ahead any more, and completes once its hand is back.
    synchronized CompletableFuture<?> leave() {
        isLeaving = true;
        var rest = new CompletableFuture<Void>();
        awaitingRest.add(rest);
        wake();
        return rest;
    }

    /// Its day or its lineage is over.
    synchronized void close() {
        isClosed = true;
        marks.close();
        wake();
    }

    private synchronized void refund(long amount) {
        hand += amount;
        wake();
    }

    /// What it could still take. That is less than its hand if the limit has been lowered.
    private long room() {
        return Math.max(0, limit - end.drawn() + hand);
    }

    private long ahead(long wanted) {
        return isLeaving ? 0 : pace.ahead(room() - wanted);
    }

    private Choice choose(List<Debit> debits, Set<Counted> free, long room) {
        var taken = new HashSet<Counted>();
        var refused = new BitSet();
        var group = new ArrayList<Counted>(1);
        long left = room;
        long leftAfterGroup = room;
        int first = 0;
        for (int at = 0; at < debits.size(); at++) {
            Counted debit = Counted.of(debits.get(at));
            if (debit.amount() > 0 && !free.contains(debit) && !marks.has(debit) && taken.add(debit)) {
                group.add(debit);
                if (leftAfterGroup >= 0) leftAfterGroup -= debit.amount();
            }
            if (debits.get(at).isLinked() && at + 1 < debits.size()) continue;
            if (leftAfterGroup >= 0) {
                left = leftAfterGroup;
            } else {
                refused.set(first, at + 1);
                group.forEach(taken::remove);
                leftAfterGroup = left;
            }
            group.clear();
            first = at + 1;
        }
        return new Choice(taken, room - left, refused);
    }

    private void take(Choice choice) {
        hand -= choice.cost;
        for (Counted debit : choice.taken) {
            pace.took(debit.amount());
            marks.mark(debit);
        }
        if (isTicking || choice.taken.isEmpty()) return;
        isTicking = true;
        books.loop().after(TICK, this::tick);
    }

    private void tick() {
        synchronized (this) {
            pace.tick();
            isTicking = !pace.isIdle();
            wake();
            if (!isTicking) return;
        }
        confirmDay.run();
        books.loop().after(TICK, this::tick);
    }

    private void wake() {
        if (isBusy) return;
        isBusy = true;
        books.loop().post(this::round);
    }

    /// Serves whom it can, and then takes one step on the ledger, if any is needed.
    private void round() {
        var answers = new ArrayList<Runnable>();
        CompletableFuture<?> step = nextStep(answers);
        answers.forEach(Runnable::run);
        if (step == null) return;
        var _ = step.whenCompleteAsync(
                (_, failure) -> {
                    if (failure == null) round();
                    else books.loop().after(Bookkeeper.PAUSE, this::round);
                },
                books.loop()::post);
    }

    private synchronized @Nullable CompletableFuture<?> nextStep(List<Runnable> answers) {
        if (isClosed || books.isOver()) {
            var over = new UnavailableException("the day's sum has ended");
            waiting.forEach(each -> answers.add(() -> each.refused.completeExceptionally(over)));
            waiting.clear();
            return rest(answers);
        }
        long wanted = serve(answers);
        long change = changeFor(wanted);
        List<Request> before = List.copyOf(waiting);
        boolean isNew = open == null && change != 0 && !isEndStale;
        if (isNew) {
            open = draws.after(end, change);
            // What goes back leaves the hand first, and what is drawn enters it last.
            hand += Math.min(0, change);
        }
        Draws.Claim claim = open;
        if (claim != null)
            return draws.write(claim).thenAccept(isWritten -> answered(claim, isWritten, isNew ? before : List.of()));
        if (change == 0 && before.isEmpty()) return rest(answers);
        CompletableFuture<?> refunds = isEndStale ? CompletableFuture.completedFuture(null) : marks.flushed();
        return refunds.thenComposeAsync(_ -> readEnd(), books.loop()::post).thenAccept(read -> saw(read, before));
    }

    private @Nullable CompletableFuture<?> rest(List<Runnable> answers) {
        isBusy = false;
        awaitingRest.forEach(each -> answers.add(() -> each.complete(null)));
        awaitingRest.clear();
        return null;
    }

    /// Gives what those who still wait would take.
    private long serve(List<Runnable> answers) {
        long wanted = 0;
        for (var all = waiting.iterator(); all.hasNext(); ) {
            Request request = all.next();
            if (request.refused.isDone()) {
                all.remove();
                continue;
            }
            Choice choice = choose(request.debits, request.free, room() - wanted);
            boolean isDecided = request.isCurrent || choice.refused.isEmpty();
            if (isDecided && choice.cost <= Math.max(0, hand - wanted)) {
                take(choice);
                all.remove();
                answers.add(() -> request.refused.complete(choice.refused));
            } else {
                wanted += choice.cost;
            }
        }
        return wanted;
    }

    /// What to draw, or if it is negative to give back.
    private long changeFor(long wanted) {
        long ahead = ahead(wanted);
        long spare = hand - wanted;
        if (spare < ahead / 2 || spare < 0) return Math.min(ahead - spare, Math.max(0, limit - end.drawn()));
        return spare > 2 * ahead ? ahead - spare : 0;
    }

    private synchronized void answered(Draws.Claim claim, boolean isWritten, List<Request> before) {
        open = null;
        if (isWritten) saw(claim.end(), before);
        else isEndStale = true;
        hand += isWritten ? Math.max(0, claim.change()) : Math.max(0, -claim.change());
    }

    private synchronized CompletableFuture<Draws.End> readEnd() {
        return draws.read(end, confirmedHeight);
    }

    private synchronized void saw(Draws.End read, List<Request> requests) {
        end = read;
        isEndStale = false;
        requests.forEach(each -> each.isCurrent = true);
    }
}
