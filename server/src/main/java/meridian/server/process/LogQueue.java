package meridian.server.process;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/// The lines on their way to a log whose reader may stall. One thread writes them, so that no other waits for long.
final class LogQueue {
    /// Ordinary lines are dropped while this much waits. The rest of the room is for audit records.
    static final int ORDINARY_BYTES = 4 << 20;

    static final int ALL_BYTES = 4 * ORDINARY_BYTES;

    /// Audit records hold their callers for a tenth of the time at most, and for this long at once.
    private static final long AUDIT_WAIT_NANOS = Duration.ofMillis(100).toNanos();

    private static final int AUDIT_WAIT_SHARE = 10;

    /// A reader that has taken nothing for this long is not waited for at all.
    private static final long STALL_NANOS = Duration.ofMillis(250).toNanos();

    private final OutputStream out;
    private final LongFunction<byte[]> noticeOfDrops;
    private final Queue<byte[]> lines = new ArrayDeque<>();
    private long waitingBytes;
    private long queued;
    private long written;
    private long dropped;
    private long unreportedDrops;
    private long progressNanos;
    private long creditNanos = AUDIT_WAIT_NANOS;
    private long creditedNanos = System.nanoTime();
    private boolean hasEnded;

    private LogQueue(OutputStream out, LongFunction<byte[]> noticeOfDrops) {
        this.out = out;
        this.noticeOfDrops = noticeOfDrops;
    }

    /// @param noticeOfDrops the line that says how many were dropped
    static LogQueue writingTo(OutputStream out, LongFunction<byte[]> noticeOfDrops) {
        var queue = new LogQueue(out, noticeOfDrops);
        Thread.ofPlatform().name("log").daemon().start(queue::write);
        return queue;
    }

    synchronized void add(byte[] line) {
        offer(line, ORDINARY_BYTES);
    }

    /// Returns once the line is written, unless the reader is slow.
    synchronized void addAudit(byte[] line) {
        if (!offer(line, ALL_BYTES)) return;
        long startNanos = System.nanoTime();
        creditNanos = Math.min(AUDIT_WAIT_NANOS, creditNanos + (startNanos - creditedNanos) / AUDIT_WAIT_SHARE);
        creditedNanos = startNanos;
        awaitWritten(creditNanos);
        creditNanos -= System.nanoTime() - startNanos;
    }

    /// The process is about to halt, and commands take its last line for the reason.
    synchronized void addLast(byte[] line) {
        offer(line, Long.MAX_VALUE);
        hasEnded = true;
        flush();
    }

    /// Waits briefly for the lines so far.
    synchronized void flush() {
        awaitWritten(STALL_NANOS);
    }

    synchronized long dropped() {
        return dropped;
    }

    /// It keeps some room for the outcomes of calls that are under way.
    synchronized boolean hasRoomForAudit() {
        return waitingBytes < ALL_BYTES / 2;
    }

    private boolean offer(byte[] line, long limitBytes) {
        if (hasEnded) return false;
        if (waitingBytes + line.length > limitBytes) {
            drop();
            return false;
        }
        if (written == queued) progressNanos = System.nanoTime();
        lines.add(line);
        waitingBytes += line.length;
        queued++;
        notifyAll();
        return true;
    }

    private synchronized void drop() {
        dropped++;
        unreportedDrops++;
    }

    private void awaitWritten(long limitNanos) {
        long awaited = queued;
        long deadlineNanos = System.nanoTime() + limitNanos;
        try {
            while (written < awaited) {
                long nowNanos = System.nanoTime();
                long leftNanos = Math.min(deadlineNanos - nowNanos, progressNanos + STALL_NANOS - nowNanos);
                if (leftNanos <= 0) return;
                TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void write() {
        while (true) {
            byte[] line;
            try {
                line = next();
            } catch (InterruptedException _) {
                return;
            }
            try {
                out.write(line);
                reportDrops();
            } catch (IOException _) {
                drop();
            }
            done(line);
        }
    }

    private synchronized byte[] next() throws InterruptedException {
        while (lines.isEmpty()) wait();
        return lines.remove();
    }

    private synchronized void done(byte[] line) {
        waitingBytes -= line.length;
        written++;
        progressNanos = System.nanoTime();
        notifyAll();
    }

    private void reportDrops() throws IOException {
        long count = takeUnreportedDrops();
        if (count > 0) out.write(noticeOfDrops.apply(count));
    }

    private synchronized long takeUnreportedDrops() {
        long count = hasEnded || !lines.isEmpty() ? 0 : unreportedDrops;
        unreportedDrops -= count;
        return count;
    }
}
