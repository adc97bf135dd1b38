package meridian.gateway.queue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import meridian.client.Status;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.Leeway;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.Settled;
import meridian.gateway.iso.Settlement;
import meridian.gateway.limit.DayCount;
import meridian.gateway.limit.Debit;
import meridian.gateway.limit.Spender;
import meridian.gateway.mirror.Place;
import meridian.gateway.mirror.Shelf;
import meridian.gateway.payer.BankPayer;
import meridian.gateway.queue.QueueTurns.Result;
import meridian.gateway.record.PaymentLog;
import org.jspecify.annotations.Nullable;

/// Takes the transactions of one call that may wait or may be waiting. It stores those that are new, and answers each
/// with what is known by the call's end. After [#begin] it runs on the queue's loop.
final class QueueIntake {
    /// The gateway may be opening. It is safe to queue what has ended.
    private static final Duration GLANCE = Duration.ofSeconds(1);

    private static final int IDS_AT_ONCE = 1000;

    /// A pacs.009 needs no system's verdict, so as a rule it is paid at once. Its call waits as long as an instant
    /// payment's to say so.
    private static final Duration FIRST_TURN = Duration.ofSeconds(7);

    private static final Duration LOOK = Duration.ofMillis(20);
    private static final Duration FOR_A_SECOND_DISK = Duration.ofSeconds(5);

    /// A row outlives its deadline, since a ceremony can void what ended it. Rows share a log by the week.
    private static final long WEEK_MS = Duration.ofDays(7).toMillis();

    private static final long FURTHEST_MS = Duration.ofDays(366).toMillis();

    /// One transaction.
    static final class Slot {
        final Payment payment;
        final byte[] xml;
        final QueueTerms.Name name;
        volatile Result answer;

        Slot(Payment payment, byte[] xml, QueueTerms.Name name) {
            this.payment = payment;
            this.xml = xml;
            this.name = name;
            answer = new Result(Settlement.underWay(name.id()), "");
        }

        static void answerAll(List<Slot> slots, Settled settled) {
            for (int i = 0; i < slots.size(); i++)
                slots.get(i).answer = new Result(
                        settled.settlements().get(i), settled.verdicts().apply(i));
        }

        boolean isFinal() {
            return TurnMachine.isFinal(answer.settlement().answer());
        }

        Debit debit() {
            Instruction sent = payment.instruction();
            return new Debit(name.id(), Objects.requireNonNull(sent.from()), sent.amount());
        }

        void leavePending(String reason) {
            answer = new Result(Settlement.uncertified(name.id(), Status.PENDING, reason), "");
        }
    }

    private record Stored(Slot slot, QueueEntry entry) {}

    private final QueueGround ground;
    private final QueueTurns turns;
    private final AtomicLong beingWritten;
    private final BankPayer.Caller caller;
    private final long startNanos;
    private final CompletableFuture<Boolean> done = new CompletableFuture<>();
    private final List<Stored> stored = new ArrayList<>();
    private List<Slot> all = List.of();
    private int openSteps;

    /// @param beingWritten counts the rows of all calls that the queue's depth does not have yet
    QueueIntake(QueueGround ground, QueueTurns turns, AtomicLong beingWritten, BankPayer.Caller caller) {
        this.ground = ground;
        this.turns = turns;
        this.beingWritten = beingWritten;
        this.caller = caller;
        startNanos = ground.loop().nanoTime();
    }

    /// Completes once each slot has its last answer.
    CompletableFuture<?> begin(List<Slot> slots) {
        all = slots;
        ground.then(
                ground.agreeOnSecret().thenCompose(_ -> knownAmong(slots)),
                (known, _) -> step(() -> {
                    if (!ground.loop().tries(() -> sort(slots, Objects.requireNonNull(known))))
                        slots.forEach(slot -> slot.leavePending(QueueReasons.UNAVAILABLE));
                }));
        return done;
    }

    /// Says whether the record has them on two disks. It notes them only under the bank's secret, and otherwise a
    /// payment's first offer gives it its row.
    private CompletableFuture<Boolean> record() {
        if (!ground.hasAgreedSecret()) return CompletableFuture.completedFuture(true);
        var waiting = new ArrayList<PaymentLog.Waiting>();
        for (Stored each : stored) waiting.add(ground.waiting(each.entry.terms(), each.slot.payment, each.slot.xml));
        return ground.means().log().queued(ground.gateway().bank(), waiting);
    }

    private CompletableFuture<BitSet> knownAmong(List<Slot> slots) {
        var looks = CompletableFuture.completedFuture(new BitSet());
        for (int from = 0; from < slots.size(); from += IDS_AT_ONCE) {
            int first = from;
            var ids = slots.subList(from, Math.min(slots.size(), from + IDS_AT_ONCE)).stream()
                    .map(slot -> slot.name.id())
                    .toList();
            looks = looks.thenCompose(known -> ground.gateway()
                    .knownAmong(ids, GLANCE)
                    .thenApply(some -> {
                        some.stream().forEach(position -> known.set(first + position));
                        return known;
                    }));
        }
        return looks.exceptionally(_ -> new BitSet());
    }

    private void sort(List<Slot> slots, BitSet known) {
        OpenRows rows = ground.store().rows();
        long room = ground.store().capacity - rows.depth() - beingWritten.get();
        var atOnce = new ArrayList<Slot>();
        var used = new ArrayList<Slot>();
        var news = new ArrayList<Slot>();
        for (int i = 0; i < slots.size(); i++) {
            Slot slot = slots.get(i);
            QueueEntry entry = rows.find(slot.name);
            if (entry == null && !mayBeQueued(slot.payment)) atOnce.add(slot);
            else if (known.get(i)) used.add(slot);
            else if (entry != null) stored.add(new Stored(slot, entry));
            else if (news.size() < room) news.add(slot);
            else slot.leavePending(QueueReasons.FULL);
        }
        settle(atOnce, false);
        settle(used, true);
        count(news);
    }

    /// A payment counts against its token's limits when it is queued, since no token is at hand when it goes.
    private void count(List<Slot> slots) {
        Spender spender = caller.spender();
        if (spender == null || slots.isEmpty()) {
            store(slots);
            return;
        }
        List<Debit> debits = slots.stream().map(Slot::debit).toList();
        await(
                spender.admit(debits, true, QueueGround.PATIENCE),
                refusals -> {
                    var admitted = new ArrayList<Slot>();
                    for (int i = 0; i < slots.size(); i++) {
                        Obstacle why = refusals.get(i);
                        if (why == null) admitted.add(slots.get(i));
                        else slots.get(i).leavePending(why.label());
                    }
                    store(admitted);
                },
                () -> slots.forEach(slot -> slot.leavePending(QueueReasons.UNAVAILABLE)));
    }

    /// The payer rejects or holds any other at once, as it does an instant payment.
    private boolean mayBeQueued(Payment payment) {
        Leeway leeway = payment.leeway();
        Instruction sent = payment.instructionAt(ground.gateway().bank());
        return leeway != null
                && ground.isAllowed()
                && (sent.obstacle() == null || sent.obstacle() == Obstacle.NOT_YET_DUE)
                && !sent.twins().byId()
                && (sent.identity().isNamed() || !sent.identity().isFlagged())
                && leeway.deadlineMs()
                        > Math.max(leeway.dueMs(), ground.gateway().agents().timeMillis())
                && leeway.dueMs() < ground.nowMs() + FURTHEST_MS;
    }

    /// @param isUsed the payer then only finds what their ids hold, and no lack of time may reject them
    private void settle(List<Slot> slots, boolean isUsed) {
        if (slots.isEmpty()) return;
        List<Payment> payments = slots.stream()
                .map(slot -> isUsed ? slot.payment.atLeisure() : slot.payment)
                .toList();
        List<byte[]> texts = slots.stream().map(slot -> slot.xml).toList();
        await(
                ground.payer()
                        .offer(ground.parts(), payments, texts, isUsed, callerNow())
                        .settled(),
                settled -> Slot.answerAll(slots, settled),
                () -> slots.forEach(slot -> slot.leavePending(QueueReasons.UNAVAILABLE)));
    }

    private void store(List<Slot> slots) {
        long nowMs = ground.nowMs();
        int restarts = ground.gateway().lineage().restarts();
        var byWeek = new TreeMap<Long, List<Map.Entry<Slot, QueueTerms>>>();
        for (Slot slot : slots) {
            Leeway leeway = Objects.requireNonNull(slot.payment.leeway());
            QueueTerms terms = QueueTerms.of(slot.name, slot.payment, leeway, nowMs, restarts, slot.xml.length);
            turns.forgetResultOf(slot.name);
            byWeek.computeIfAbsent(terms.deadlineMs() / WEEK_MS + 2, _ -> new ArrayList<>())
                    .add(Map.entry(slot, terms));
        }
        var writes = new ArrayList<CompletableFuture<?>>();
        beingWritten.addAndGet(slots.size());
        byWeek.forEach((week, rows) -> writes.add(write(week * WEEK_MS, rows)));
        await(
                CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new))
                        .handle((_, _) -> beingWritten.addAndGet(-slots.size())),
                _ -> seekSecondDisk(),
                () -> {});
    }

    private CompletableFuture<?> write(long keepUntilMs, List<Map.Entry<Slot, QueueTerms>> rows) {
        Spender spender = caller.spender();
        DayCount count = spender == null ? null : spender.lastCount();
        List<byte[]> texts = rows.stream()
                .map(row -> QueuedText.of(row.getValue(), row.getKey().payment, count, row.getKey().xml)
                        .encoded())
                .toList();
        CompletableFuture<List<Place>> written = ground.store().mirror.putAll(Shelf.QUEUE, keepUntilMs, texts);
        return written.whenCompleteAsync(
                (places, _) -> {
                    for (int i = 0; i < rows.size(); i++) {
                        Slot slot = rows.get(i).getKey();
                        if (places == null) slot.leavePending(QueueReasons.UNAVAILABLE);
                        else
                            stored.add(
                                    new Stored(slot, new QueueEntry(rows.get(i).getValue(), places.get(i))));
                    }
                },
                ground.loop()::post);
    }

    private void seekSecondDisk() {
        if (stored.isEmpty()) return;
        stored.forEach(each -> each.slot.leavePending(QueueReasons.ON_ONE_DISK));
        // Also for a resend, since the gateway may have been killed between the row and the note.
        CompletableFuture<Boolean> noted = record();
        List<Place> places = stored.stream().map(each -> each.entry.place()).toList();
        await(
                ground.store().mirror.areOnTwoDisks(places, FOR_A_SECOND_DISK).thenCombine(noted, Boolean::logicalAnd),
                isSafe -> {
                    for (Stored each : stored) {
                        String reason = each.slot.answer.settlement().answer().reason();
                        if (isSafe && reason.equals(QueueReasons.ON_ONE_DISK))
                            each.slot.leavePending(QueueReasons.QUEUED);
                    }
                },
                () -> {});
        long nowMs = ground.nowMs();
        awaitFirstTurn(stored.stream()
                .filter(each -> each.entry.terms().isBankTransfer()
                        && each.entry.terms().dueMs() <= nowMs)
                .map(Stored::slot)
                .toList());
    }

    /// A spare sees the writer's work only on the ledger.
    private void awaitFirstTurn(List<Slot> slots) {
        var waiting = new ArrayList<Slot>();
        var unsaved = new ArrayList<Slot>();
        for (Slot slot : slots) {
            Result tried = turns.resultOf(slot.name);
            if (tried == null) waiting.add(slot);
            else if (TurnMachine.isFinal(tried.settlement().answer())) slot.answer = tried;
            else if (isPaid(tried.settlement())) {
                slot.answer = tried;
                unsaved.add(slot);
            }
        }
        settle(unsaved, true);
        if (waiting.isEmpty() || ground.loop().nanoTime() - startNanos > FIRST_TURN.toNanos()) return;
        var pause = new CompletableFuture<Boolean>();
        ground.loop().after(LOOK, () -> pause.complete(true));
        await(
                pause.thenCompose(
                        _ -> ground.writes() ? CompletableFuture.completedFuture(new BitSet()) : knownAmong(waiting)),
                known -> {
                    if (known.cardinality() == waiting.size()) settle(waiting, true);
                    else awaitFirstTurn(waiting);
                },
                () -> {});
    }

    /// Though its message may have no second disk yet.
    private static boolean isPaid(Settlement heard) {
        return heard.answer().reason().equals(Settlement.NOT_SAVED);
    }

    private BankPayer.Caller callerNow() {
        return new BankPayer.Caller(caller.await(), timeLeft(), caller.executor(), caller.spender());
    }

    private Duration timeLeft() {
        return Duration.ofNanos(
                Math.max(0, caller.timeout().toNanos() - (ground.loop().nanoTime() - startNanos)));
    }

    private <T> void await(CompletableFuture<T> future, Consumer<T> then, Runnable otherwise) {
        openSteps++;
        ground.then(future, (@Nullable T value, @Nullable Throwable _) -> {
            openSteps--;
            step(value == null ? otherwise : () -> then.accept(value));
        });
    }

    private void step(Runnable work) {
        work.run();
        // What has been paid needs no second disk.
        if (openSteps == 0 || all.stream().allMatch(Slot::isFinal)) done.complete(true);
    }
}
