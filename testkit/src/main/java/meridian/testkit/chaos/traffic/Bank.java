package meridian.testkit.chaos.traffic;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import meridian.testkit.chaos.history.Event.Call;
import meridian.testkit.chaos.history.Span;
import meridian.testkit.chaos.history.Status;
import org.jspecify.annotations.Nullable;

/// One bank's callers. They send arrays of transfers at a steady pace whatever the answers, and retry each until it
/// is certified or, once it is refused, perhaps drop it. Meanwhile others read, cancel, and send old ids again.
final class Bank {
    private static final int ARRAYS_PER_SECOND = 10;
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
    private static final Duration READ_PAUSE = Duration.ofMillis(100);
    private static final Duration ORDER_PAUSE = Duration.ofSeconds(1);
    private static final int FORGOTTEN_ONE_IN = 8;
    private static final int READ_BACK_ONE_IN = 4;
    private static final int CONCURRENT_RETRIES = 6;

    /// Beyond this many unsettled arrays, new ones hold one transfer: enough to see when service is back.
    private static final int BACKLOG_ARRAYS = 50;

    private static final int REMEMBERED_ARRAYS = 256;

    private record Array(int first, int count) {}

    private final Teller teller;
    private final Crew crew;
    private final AtomicInteger nextSerial = new AtomicInteger();
    private final AtomicInteger orders = new AtomicInteger();
    private final AtomicInteger unsettled = new AtomicInteger();
    private final Semaphore retries = new Semaphore(CONCURRENT_RETRIES, true);
    private final AtomicReferenceArray<@Nullable Array> settled = new AtomicReferenceArray<>(REMEMBERED_ARRAYS);

    Bank(Teller teller, Crew crew) {
        this.teller = teller;
        this.crew = crew;
    }

    void start(int transfersPerSecond, SplittableRandom dice) {
        SplittableRandom forReads = dice.split();
        SplittableRandom forMeddling = dice.split();
        SplittableRandom forOrders = dice.split();
        crew.repeat(
                ORDER_PAUSE,
                () -> new Correspondent(teller, crew, orders.incrementAndGet(), forOrders).start(forOrders));
        crew.start(() -> offer(Math.ceilDiv(transfersPerSecond, ARRAYS_PER_SECOND), dice));
        crew.repeat(READ_PAUSE, () -> read(forReads));
        crew.repeat(RETRY_PAUSE, () -> meddle(forMeddling));
    }

    private void offer(int arraySize, SplittableRandom dice) throws InterruptedException {
        long periodNanos = Duration.ofSeconds(1).toNanos() / ARRAYS_PER_SECOND;
        long dueNanos = System.nanoTime() + dice.nextLong(periodNanos);
        while (crew.isWorking()) {
            Thread.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
            dueNanos += periodNanos;
            int count = unsettled.get() < BACKLOG_ARRAYS ? arraySize : 1;
            var array = new Array(nextSerial.getAndAdd(count), count);
            SplittableRandom own = dice.split();
            crew.start(() -> settle(array, own));
        }
    }

    private void settle(Array array, SplittableRandom dice) throws InterruptedException {
        unsettled.incrementAndGet();
        List<Span> answers = teller.send(Call.SEND, array.first(), array.count(), dice);
        while (answers.stream().anyMatch(span -> isOpen(span) || span.status().isTurnedAway())) {
            if (answers.stream().noneMatch(Bank::isOpen) && dice.nextInt(4) > 0) break;
            answers = retry(array, dice);
        }
        unsettled.decrementAndGet();
        if (!answers.stream().allMatch(span -> span.status().isCertified())) return;
        remember(array, dice);
        if (answers.getLast().basis().isEarly() && dice.nextInt(READ_BACK_ONE_IN) == 0) {
            SplittableRandom own = dice.split();
            Span early = answers.getLast();
            crew.start(() -> readBack(early, own));
        }
        // As a caller does that crashed before it stored the answer. A gateway that is paused hears this as it wakes.
        if (dice.nextInt(FORGOTTEN_ONE_IN) == 0) teller.send(Call.REPEAT, array.first(), array.count(), dice);
    }

    private List<Span> retry(Array array, SplittableRandom dice) throws InterruptedException {
        Thread.sleep(RETRY_PAUSE);
        retries.acquire();
        try {
            if (dice.nextInt(8) == 0) teller.cancel(array.first() + dice.nextInt(array.count()));
            return teller.send(Call.RETRY, array.first(), array.count(), dice);
        } finally {
            retries.release();
        }
    }

    private static boolean isOpen(Span span) {
        return span.status() == Status.PENDING || span.status() == Status.FAILED || span.status() == Status.TIMED_OUT;
    }

    /// Low places are overwritten often and high ones seldom, so that there are ids of every age.
    private void remember(Array array, SplittableRandom dice) {
        settled.set(dice.nextInt(1 + dice.nextInt(1 + dice.nextInt(REMEMBERED_ARRAYS))), array);
    }

    private void read(SplittableRandom dice) {
        long minHeight = dice.nextInt(4) == 0 ? teller.newestHeight().get() : 0;
        switch (dice.nextInt(10)) {
            case 0, 1, 2, 3 -> teller.readBalance(teller.plan().busy(teller.bank(), dice), minHeight, false);
            case 4 -> teller.readBalance(teller.plan().any(teller.bank(), dice), minHeight, true);
            case 5 -> teller.fetchReceipt(anySerial(dice), minHeight);
            default -> teller.lookUp(anySerial(dice), minHeight);
        }
    }

    /// Reads what an early answer has just told, at either gateway, when its COMMIT certificate may not exist yet.
    private void readBack(Span early, SplittableRandom dice) {
        long minHeight = dice.nextBoolean() ? early.height() : 0;
        switch (dice.nextInt(3)) {
            case 0 ->
                teller.readBalance(
                        teller.plan().transfer(teller.bank(), early.first()).from(), minHeight, false);
            case 1 -> teller.fetchReceipt(early.first(), minHeight);
            default -> teller.lookUp(early.first(), minHeight);
        }
    }

    private void meddle(SplittableRandom dice) throws InterruptedException {
        Array old = settled.get(dice.nextInt(1 + dice.nextInt(REMEMBERED_ARRAYS)));
        int choice = dice.nextInt(4);
        if (old == null || choice < 2) teller.cancel(anySerial(dice));
        else if (choice == 2) teller.send(Call.REPEAT, old.first(), old.count(), dice);
        else teller.send(Call.ALTER, old.first() + dice.nextInt(old.count()), 1, dice);
    }

    /// An id of any age, or one that is just being sent or about to be.
    private int anySerial(SplittableRandom dice) {
        int next = nextSerial.get();
        return dice.nextBoolean() ? dice.nextInt(next + 1) : Math.max(0, next + dice.nextInt(-20, 5));
    }
}
