package meridian.testkit.load.drive;

import java.util.ArrayList;
import java.util.List;
import meridian.testkit.load.drive.Resends.Run;
import meridian.testkit.load.traffic.Answers;
import meridian.testkit.load.traffic.Reading;
import meridian.testkit.load.traffic.Traffic;
import meridian.testkit.load.traffic.TransferFields;
import org.jspecify.annotations.Nullable;

/// One bank's part of a run. One thread calls [#offerDue], and answers come in on any.
final class BankLoad {
    private final int index;
    private final Traffic traffic;
    private final Door door;
    private final Pace pace;
    private final long startNanos;
    private final TransferFields scratch = new TransferFields();

    // Confined to the offering thread.
    private int nextSequence;
    private long nextDueNanos;
    private int nextReadSequence;
    private double readsOwed;

    private volatile boolean hasResent;

    // Guarded by this.
    private final Resends resends;
    private List<Answers> answers = new ArrayList<>();
    private final List<Reading> readings = new ArrayList<>();
    private long answered;
    private long retried;
    private long failedReads;
    private long highestHeight;

    /// Takes the `System.nanoTime` at which the run starts.
    BankLoad(int index, Traffic traffic, Door door, Pace pace, long startNanos) {
        this.index = index;
        this.traffic = traffic;
        this.door = door;
        this.pace = pace;
        resends = new Resends(pace.maxPerRequest());
        this.startNanos = startNanos;
    }

    int index() {
        return index;
    }

    long nowNanos() {
        return System.nanoTime() - startNanos;
    }

    /// Most of a thousand banks have nothing due in most ticks, and those cost no lock.
    void offerDue(long nowNanos) {
        door.tend();
        if (nowNanos >= nextDueNanos || hasResent) sendDue(nowNanos);
        if (pace.readsPerTransfer() > 0) readDue();
    }

    private void sendDue(long nowNanos) {
        for (Run next; door.isFree() && !gathers(nowNanos) && (next = takeDue(nowNanos)) != null; ) {
            var reply = new Reply(this, next.firstSequence(), next.count(), next.followsOpenAttempt());
            door.send(traffic, next.firstSequence(), next.count(), reply);
        }
    }

    /// Where refusals are final the load stays open, and takes no notice of the waits.
    private boolean gathers(long nowNanos) {
        long last = (long) nextSequence + pace.maxPerRequest() - 1;
        boolean fillsACall = last < traffic.count(index) && traffic.dueNanos(index, (int) last) <= nowNanos;
        return pace.retryRefused() && pace.maxPerRequest() > 1 && !fillsACall && door.isGathering();
    }

    /// New transfers wait behind those that are sent again, unless refusals are final and the load must stay open.
    private synchronized @Nullable Run takeDue(long nowNanos) {
        int room = Math.min(pace.maxPerRequest(), resends.room(nowNanos));
        Run next = resends.take(room);
        if (next == null) next = takeNew(pace.retryRefused() ? room : pace.maxPerRequest(), nowNanos);
        if (next != null) resends.sent(next.count());
        else if (room > 0) resends.caughtUp();
        return next;
    }

    private @Nullable Run takeNew(int room, long nowNanos) {
        int limit = Math.min(room, traffic.count(index) - nextSequence);
        int count = 0;
        while (count < limit && traffic.dueNanos(index, nextSequence + count) <= nowNanos) count++;
        nextSequence += count;
        nextDueNanos = nextSequence < traffic.count(index) ? traffic.dueNanos(index, nextSequence) : Long.MAX_VALUE;
        return count == 0 ? null : new Run(nextSequence - count, count, false);
    }

    private void readDue() {
        while (door.isFree()) {
            if (readsOwed >= 1) {
                readsOwed--;
                traffic.describe(index, nextReadSequence - 1, scratch);
                read(scratch.from, traffic.dueNanos(index, nextReadSequence - 1));
            } else if (nextReadSequence < nextSequence) {
                nextReadSequence++;
                readsOwed += pace.readsPerTransfer();
            } else {
                return;
            }
        }
    }

    private void read(long account, long dueNanos) {
        long floor = highestHeight();
        door.read(account, floor, new Door.BalanceListener() {
            @Override
            public void answered(long minorUnits, long height) {
                take(new Reading(account, minorUnits, height, floor, dueNanos, nowNanos()));
            }

            @Override
            public void failed() {
                countFailedRead();
            }
        });
    }

    synchronized void take(List<Answers> runs) {
        for (Answers run : runs) {
            if (run.code() == Reply.PENDING || (run.code() == Answers.REFUSED && pace.retryRefused())) {
                resends.add(run);
                hasResent = true;
                retried += run.count();
            } else {
                resends.ended(run);
                answers.add(run);
                answered += run.count();
                highestHeight = Math.max(highestHeight, run.height());
            }
        }
    }

    private synchronized void take(Reading reading) {
        readings.add(reading);
        highestHeight = Math.max(highestHeight, reading.height());
    }

    private synchronized void countFailedRead() {
        failedReads++;
    }

    private synchronized long highestHeight() {
        return highestHeight;
    }

    synchronized long answered() {
        return answered;
    }

    /// Those that have come since the last call.
    synchronized List<Answers> takeAnswers() {
        if (answers.isEmpty()) return List.of();
        List<Answers> taken = answers;
        answers = new ArrayList<>();
        return taken;
    }

    synchronized List<Reading> readings() {
        return List.copyOf(readings);
    }

    synchronized long retried() {
        return retried;
    }

    synchronized long failedReads() {
        return failedReads;
    }
}
