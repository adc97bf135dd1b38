package meridian.gateway.record;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.client.store.Chores;
import meridian.client.view.FeedReader;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.Settled;
import meridian.gateway.iso.Settlement;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Fate;
import meridian.gateway.store.KeptRows;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.FeedEntry;
import org.jspecify.annotations.Nullable;

/// One bank's record of payments, on a thread of its own, so that no payment waits for a row or a search. It does
/// nothing until it is [started][#start]. Any thread may call it, and futures fail with an [UnavailableException] while
/// the store does.
public final class PaymentRecord {
    private static final System.Logger LOG = System.getLogger(PaymentRecord.class.getName());
    private static final Path HOST_NAME = Path.of("/proc/sys/kernel/hostname");
    private static final Duration TICK = Duration.ofMillis(200);
    /// So that a busy bank's rows are written many at a time.
    private static final long STEP_NANOS = Duration.ofMillis(20).toNanos();
    /// For a busy process, or while no caller waits. One that comes has a step taken at once.
    private static final long UNHURRIED_STEP_NANOS = Duration.ofMillis(100).toNanos();
    /// For a twin's answer, so that a search which waits for nothing else can still be complete.
    private static final long LEAST_PATIENCE_NANOS = Duration.ofMillis(500).toNanos();

    /// A bank waits meanwhile to hear how a payment has ended.
    private static final Duration FOR_A_TEXT = Duration.ofSeconds(3);

    private static final int TEXTS_OF_AN_ID = 8;
    private static final Duration SWEEPING = Duration.ofSeconds(1);
    private static final long PAUSE_AFTER_FAILURE_NANOS = Duration.ofSeconds(1).toNanos();

    /// What it runs on.
    ///
    /// @param loop its own, which may wait for the disk
    /// @param place tells this gateway from its twins
    /// @param fates asks what has become of an offer to this bank
    /// @param ending see [meridian.gateway.payer.LostPayments#end]
    public record Ground(
            Gateway gateway,
            FeedReader reader,
            Loop loop,
            MirroredFacts shelf,
            long place,
            long lifeDays,
            SaltKeys keys,
            Function<Ticket, CompletableFuture<Optional<Fate>>> fates,
            Function<RecordFact.Text, CompletableFuture<Settlement>> ending) {}

    /// One page of a search.
    ///
    /// @param next the page after this one, or null
    /// @param asOf the height through which it has the feed
    /// @param isComplete false while it is behind the feed, lacks what a twin may have, or is cut off
    public record Found(
            List<RecordedPayment> payments, @Nullable String next, long asOf, boolean isComplete) {}

    private record Searchable(RecordSearch.Snapshot rows, SearchStart start, boolean isComplete) {}

    /// Waits on the loop for a condition, or else for its time.
    private record Waiter(BiPredicate<RecordLife, Boolean> isDue, long endNanos, CompletableFuture<RecordLife> done) {}

    private final Ground ground;
    private final Loop loop;
    private final long owner;
    private final PaymentLog log;
    private final FactArrivals arrivals = new FactArrivals();
    private final Chores sweeping = new Chores();
    private final AtomicBoolean isStarted = new AtomicBoolean();
    private final AtomicBoolean isWoken = new AtomicBoolean();
    private final List<Waiter> waiters = new ArrayList<>();
    private volatile @Nullable RecordLife life;
    /// Counts the steps that have written rows.
    private final AtomicLong version = new AtomicLong();
    private volatile long steppedNanos;
    private long opensNanos;
    private String problem = "";
    private volatile boolean isAwaited;
    private volatile boolean isClosed;

    public PaymentRecord(Ground ground) {
        this.ground = ground;
        loop = ground.loop;
        owner = KeptRows.ownerOf(ground.gateway.genesis().hash(), ground.gateway.bank());
        log = new PaymentLog(ground.shelf, ground.place, ground.lifeDays, loop::wallMillis, new Texts());
        opensNanos = loop.nanoTime();
        steppedNanos = opensNanos;
        ground.shelf.feed(arrivals, () -> {
            start();
            wake();
        });
    }

    /// Twins must differ in it. A gateway whose place changes only makes cursors longer.
    public static long placeOf(Path data) {
        try {
            String host = Files.readString(HOST_NAME);
            return Sha256.of(
                            "record-place/1",
                            out -> out.text(host).text(data.toAbsolutePath().toString()))
                    .a();
        } catch (IOException _) {
            return new SecureRandom().nextLong();
        }
    }

    public PaymentLog log() {
        return log;
    }

    public boolean isStarted() {
        return isStarted.get();
    }

    public void start() {
        if (isStarted.get() || isStarted.getAndSet(true)) return;
        loop.post(this::tick);
    }

    /// Notes what was paid with no word to its payee, and then gives the answers back.
    ///
    /// @param view the gateway as the call had it, until a restart ceremony
    public CompletionStage<Settled> noteUnasked(
            Gateway view, List<Payment> payments, Settled settled, Executor thread) {
        return noteEach(settled, thread, (settlement, position) -> {
            Payment each = payments.get(position);
            var sent = new PaymentLog.Outgoing(each.instruction(), each.payeeBank(), TextFields.of(each), new byte[0]);
            log.settled(view, ground.keys, sent, null, settlement);
        });
    }

    /// The same for transactions that have come with no text.
    public CompletionStage<Settled> noteRejections(
            Gateway view, List<Instruction> sent, Settled settled, Executor thread) {
        return noteEach(
                settled,
                thread,
                (settlement, position) -> log.settledWithNoText(view, ground.keys, sent.get(position), settlement));
    }

    private CompletionStage<Settled> noteEach(Settled settled, Executor thread, ObjIntConsumer<Settlement> note) {
        List<Settlement> all = settled.settlements();
        Runnable noting = () -> {
            for (int i = 0; i < all.size(); i++) note.accept(all.get(i), i);
        };
        return CompletableFuture.runAsync(noting, thread)
                .thenCompose(_ -> log.onceSaved(settled, PaymentLog.hasRejection(all)));
    }

    public void close() {
        isClosed = true;
    }

    /// Waits up to that long for a record that is still reading the feed.
    ///
    /// @param threads may wait for the disk
    public CompletableFuture<Found> search(PaymentQuery query, Duration patience, Executor threads) {
        long height = ground.gateway.status().height();
        long endNanos = loop.nanoTime() + patience.toNanos();
        long startMs = loop.wallMillis();
        return log.onceSaved(query, true)
                .thenCompose(_ -> once(
                        (present, _) -> hasFeedThrough(height, present.reach()) && !present.expectsFacts(), patience))
                .thenCompose(_ -> ground.shelf.mirror().catchUpWithTwins(timeUntil(endNanos)))
                .thenCompose(hasTwins -> once((present, _) -> present.hasTakenFacts(), timeUntil(endNanos))
                        .thenApplyAsync(
                                present -> {
                                    OutcomeReading.Reach reach = present.reach();
                                    boolean isComplete = hasTwins
                                            && present.hasTakenFacts()
                                            && hasFeedThrough(height, reach)
                                            && reach.hasAllFacts()
                                            && ground.gateway.status().quorum();
                                    var start = new SearchStart(reach.height(), reach.feedMs(), startMs);
                                    return new Searchable(present.snapshot(), start, isComplete);
                                },
                                loop::post))
                .thenApplyAsync(
                        taken -> {
                            RecordSearch.Found found = new RecordSearch(taken.rows, query).run(taken.start);
                            log.seekTextsOf(found.payments());
                            return new Found(
                                    found.payments(),
                                    found.next(),
                                    taken.start.height(),
                                    taken.isComplete && found.isWhole());
                        },
                        threads);
    }

    private final class Texts implements OwnTexts {
        @Override
        public CompletableFuture<Optional<RecordFact.Text>> ofOffer(Ticket.Ref ref) {
            return stored(ref)
                    .thenCompose(found -> found.isPresent()
                            ? completedFuture(found)
                            : once((present, _) -> !present.expectsFacts(), FOR_A_TEXT)
                                    .thenCompose(_ -> ground.shelf.mirror().catchUpWithTwins(FOR_A_TEXT))
                                    .thenCompose(_ -> stored(ref)));
        }

        @Override
        public CompletableFuture<Optional<RecordFact.Text>> paidTo(int payee, Ticket.Ref ref) {
            return once((present, _) -> present.hasTakenFacts(), FOR_A_TEXT)
                    .thenApplyAsync(
                            present -> present.rowNamed(new RowSubject.Name(true, ref))
                                    .filter(row ->
                                            row.paid() != null && row.subject().counterparty() == payee)
                                    .flatMap(present.record::wholeTextOf),
                            loop::post);
        }

        @Override
        public CompletableFuture<BitSet> lackingAmong(List<Ticket.Ref> refs) {
            return once((present, _) -> present.hasTakenFacts(), FOR_A_TEXT)
                    .thenApplyAsync(present -> present.lackingAmong(refs), loop::post);
        }

        private CompletableFuture<Optional<RecordFact.Text>> stored(Ticket.Ref ref) {
            return once((present, _) -> present.hasTakenFacts(), FOR_A_TEXT)
                    .thenApplyAsync(
                            present -> present.rowNamed(new RowSubject.Name(true, ref))
                                    .flatMap(present.record::wholeTextOf),
                            loop::post);
        }

        @Override
        public CompletableFuture<Optional<RecordFact.Text>> under(UUID id) {
            var query = new PaymentQuery(TEXTS_OF_AN_ID, true).direction(true).identifier(id.toString());
            return search(query, FOR_A_TEXT, loop::post)
                    .thenApply(found -> found.payments().stream()
                            .filter(row -> row.subject().id().equals(id))
                            .flatMap(row -> Stream.ofNullable(row.text()))
                            .filter(text -> text.xml().size() > 0)
                            .findFirst());
        }
    }

    private static boolean hasFeedThrough(long height, OutcomeReading.Reach reach) {
        return reach.hasCaughtUp() && reach.height() >= height;
    }

    private Duration timeUntil(long endNanos) {
        return Duration.ofNanos(Math.max(LEAST_PATIENCE_NANOS, endNanos - loop.nanoTime()));
    }

    /// Waits up to that long for the next outcome. It fails with an [Invalid] for a cursor that it cannot go on from.
    ///
    /// @param cursor as the last page gave it, or `now`, or null for the oldest outcome that is kept
    public CompletableFuture<OutcomePage> outcomes(
            @Nullable String cursor, int limit, Duration patience, Executor threads) {
        long endNanos = loop.nanoTime() + patience.toNanos();
        if (!OutcomeReading.NOW.equals(cursor)) {
            RecordLife present = life;
            return (present == null || present.isOver() ? once((_, _) -> true, patience) : completedFuture(present))
                    .thenComposeAsync(living -> read(living, cursor, limit, endNanos, threads), threads);
        }
        return once((present, _) -> present.reach().hasCaughtUp(), patience)
                .thenApplyAsync(present -> readingOf(present).after(cursor, limit), threads);
    }

    /// Finds the row and message of an entry up to that height, or null if it is no payment or is no longer kept. The
    /// finder may wait for the disk. The future fails if the record has not read that far in time.
    public CompletableFuture<Function<FeedEntry, @Nullable RecordedPayment>> rowsThrough(
            long height, Duration patience) {
        return log.onceSaved(height, true)
                .thenCompose(_ ->
                        once((present, _) -> present.reach().height() >= height && !present.expectsFacts(), patience))
                .thenApply(present -> {
                    if (present.reach().height() < height)
                        throw new UnavailableException("the record is still reading the feed");
                    return entry -> {
                        RecordedPayment row = present.record.paymentOf(entry, true);
                        if (present.isOver()) throw new UnavailableException("the record is being opened again");
                        // A restart ceremony may have given its place to another payment.
                        return row != null && row.subject().equals(RowSubject.of(entry)) ? row : null;
                    };
                });
    }

    private OutcomeReading readingOf(RecordLife present) {
        return new OutcomeReading(
                present.record, Rewinds.of(present.gateway.lineage()), present.reach(), owner, loop.wallMillis());
    }

    /// It looks again at each tick too, since an outcome may only be waiting for its text.
    private CompletableFuture<OutcomePage> read(
            RecordLife present, @Nullable String cursor, int limit, long endNanos, Executor threads) {
        long read = version.get();
        OutcomePage page = readingOf(present).after(cursor, limit);
        if (present.isOver()) throw new UnavailableException("the record is being opened again");
        long leftNanos = endNanos - loop.nanoTime();
        if (page.isEmpty() && leftNanos > 0) {
            return once((_, isTick) -> isTick || version.get() != read, Duration.ofNanos(leftNanos))
                    .thenComposeAsync(next -> read(next, page.cursor(), limit, endNanos, threads), threads);
        }
        // Its reader would otherwise stay with a gateway that has nothing to tell.
        if (page.isEmpty()
                && !(present.reach().hasCaughtUp() && ground.gateway.status().quorum()))
            throw new UnavailableException("the record has not reached the end of the feed here");
        log.seekTextsOf(page.outcomes());
        return log.textsOwed(page.awaitingTexts()).thenApply(_ -> page);
    }

    /// Completes after a step at which this holds, or else when the time is over.
    ///
    /// @param isDue is also told whether that step is a tick
    private CompletableFuture<RecordLife> once(BiPredicate<RecordLife, Boolean> isDue, Duration patience) {
        start();
        var waiter = new Waiter(isDue, loop.nanoTime() + patience.toNanos(), new CompletableFuture<>());
        loop.post(() -> {
            waiters.add(waiter);
            // A step that was planned while nobody waited is too far off.
            if (!isAwaited) {
                isAwaited = true;
                isWoken.set(false);
            }
            step(false);
        });
        return waiter.done;
    }

    private void wake() {
        if (isWoken.get() || isWoken.getAndSet(true)) return;
        long pauseNanos = isAwaited && !loop.gathersWork() ? STEP_NANOS : UNHURRIED_STEP_NANOS;
        loop.after(Math.max(0, steppedNanos + pauseNanos - loop.nanoTime()), () -> {
            isWoken.set(false);
            step(false);
        });
    }

    private void tick() {
        step(true);
        if (!isClosed) loop.after(TICK, this::tick);
    }

    private void step(boolean isTick) {
        steppedNanos = loop.nanoTime();
        try {
            RecordLife present = living();
            if (present != null) {
                if (present.step()) loop.post(() -> step(false));
                if (present.takeNews()) version.incrementAndGet();
                problem = "";
            }
        } catch (RuntimeException e) {
            fail(e);
        }
        answer(isTick);
    }

    private void answer(boolean isTick) {
        RecordLife present = life;
        waiters.removeIf(waiter -> {
            boolean isLate = isClosed || loop.nanoTime() - waiter.endNanos >= 0;
            if (present != null && (isLate || waiter.isDue.test(present, isTick))) waiter.done.complete(present);
            else if (isLate)
                waiter.done.completeExceptionally(new UnavailableException("the record is not open " + problem));
            return waiter.done.isDone();
        });
        isAwaited = !waiters.isEmpty();
    }

    /// Null while it cannot be opened.
    private @Nullable RecordLife living() {
        if (isClosed) throw new UnavailableException("the gateway has stopped");
        if (life != null
                || loop.nanoTime() - opensNanos < 0
                || ground.gateway.agents().timeMillis() == 0) return life;
        var begun = new RecordLife(ground, arrivals, log, this::wake);
        life = begun;
        sweep(begun, new OpenRowSweep(begun.gateway, begun.record, log, ground.keys, ground.fates, ground.ending));
        return begun;
    }

    private void fail(RuntimeException cause) {
        RecordLife last = life;
        life = null;
        if (last != null) last.end(cause);
        opensNanos = loop.nanoTime() + PAUSE_AFTER_FAILURE_NANOS;
        String now = "(" + cause.getMessage() + ")";
        if (!now.equals(problem) && !isClosed) {
            if (cause instanceof UnavailableException)
                LOG.log(Level.INFO, "the record of payments begins again " + now);
            else LOG.log(Level.ERROR, "the record of payments has failed, and begins again", cause);
        }
        problem = now;
    }

    private void sweep(RecordLife its, OpenRowSweep sweep) {
        var _ = sweeping.after(SWEEPING.toMillis(), () -> {
            if (its.isOver() || isClosed) return;
            var _ = completedFuture(its.reach())
                    .thenCompose(reach ->
                            reach.hasCaughtUp() ? sweep.step(reach).thenApply(_ -> true) : completedFuture(false))
                    .completeOnTimeout(false, 10 * SWEEPING.toMillis(), TimeUnit.MILLISECONDS)
                    .whenComplete((_, _) -> sweep(its, sweep));
        });
    }
}
