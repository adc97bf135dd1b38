package meridian.testkit.load.drive;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import meridian.testkit.load.traffic.Answers;
import meridian.testkit.load.traffic.Reading;
import meridian.testkit.load.traffic.Traffic;
import meridian.testkit.load.traffic.Transcript;
import meridian.testkit.load.traffic.TransferFields;

/// One bank's part of a run. One thread calls [#offerDue], and answers come in on any.
final class BankLoad {
    private static final long RETRY_AFTER_NANOS = 100_000_000;

    /// Retries are paced, so that they add at most this multiple of the bank's own rate to an overload.
    private static final int RETRY_RATE_FACTOR = 2;

    private static final double MIN_RETRIES_PER_NANO = 2000 / 1e9;

    private final int index;
    private final Traffic traffic;
    private final Door door;
    private final Pace pace;
    private final long startNanos;
    private final Queue<Answers> retries = new ConcurrentLinkedQueue<>();
    private final TransferFields scratch = new TransferFields();

    // Confined to the offering thread.
    private int nextSequence;
    private int nextReadSequence;
    private double readsOwed;
    private long nextRetryNanos;

    // Guarded by this.
    private final List<Answers> answers = new ArrayList<>();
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
        this.startNanos = startNanos;
    }

    int index() {
        return index;
    }

    long nowNanos() {
        return System.nanoTime() - startNanos;
    }

    void offerDue() {
        long nowNanos = nowNanos();
        door.tend();
        resendDue(nowNanos);
        while (door.isFree()) {
            int limit = Math.min(pace.maxPerRequest(), traffic.count(index) - nextSequence);
            int count = 0;
            while (count < limit && traffic.dueNanos(index, nextSequence + count) <= nowNanos) count++;
            if (count == 0) break;
            send(nextSequence, count, false);
            nextSequence += count;
        }
        if (pace.readsPerTransfer() > 0) readDue();
    }

    private void resendDue(long nowNanos) {
        double perNano =
                Math.max(RETRY_RATE_FACTOR * (double) traffic.count(index) / pace.endNanos(), MIN_RETRIES_PER_NANO);
        for (Answers open; nextRetryNanos <= nowNanos && door.isFree() && (open = retries.peek()) != null; ) {
            if (nowNanos < open.answeredNanos() + RETRY_AFTER_NANOS) return;
            retries.remove();
            send(open.firstSequence(), open.count(), open.code() == Reply.PENDING);
            nextRetryNanos = Math.max(nextRetryNanos, nowNanos - RETRY_AFTER_NANOS) + (long) (open.count() / perNano);
        }
    }

    private void send(int firstSequence, int count, boolean followsOpenAttempt) {
        door.send(traffic, firstSequence, count, new Reply(this, firstSequence, count, followsOpenAttempt));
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
                retries.add(run);
                retried += run.count();
            } else {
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

    synchronized Transcript transcript() {
        return new Transcript(List.copyOf(answers), List.copyOf(readings), retried, failedReads, nowNanos());
    }
}
