package meridian.transport.network;

import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import meridian.protocol.flow.Budget;
import meridian.protocol.message.Lane;
import meridian.transport.io.IoThreads;
import org.jspecify.annotations.Nullable;

/// The bounded queue of frames for one peer and lane. Any thread may offer; the rest is confined to [#thread], where
/// its connection lives too. Frames that are offered while that thread is busy share one wake-up and one flush.
final class Outbox {
    private static final long UNCONNECTED_BYTES = 1 << 20;

    /// So much may wait without being charged, so that ordinary traffic takes no lock.
    private static final long FREE_BYTES = 16 << 10;

    private final Queue<ByteBuffer> frames = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final AtomicBoolean drainScheduled = new AtomicBoolean();
    private final Runnable scheduledDrain = this::runScheduledDrain;
    private final EventLoop thread;
    private final Traffic traffic;
    private final long connectedBytes;
    private final Runnable connect;
    private final Budget.Claim heap;
    private long chargedBytes;

    private volatile @Nullable Stream stream;

    /// @param heap is charged for the frames that the connection has not taken
    /// @param connect runs when frames are waiting and there is no connection
    Outbox(EventLoop thread, Lane lane, Traffic traffic, Budget.Claim heap, Runnable connect) {
        this.heap = heap;
        this.thread = thread;
        this.traffic = traffic;
        this.connectedBytes = lane == Lane.VOTES ? 4 << 20 : 16 << 20;
        this.connect = connect;
    }

    EventLoop thread() {
        return thread;
    }

    /// The limit is tested before the frame is added, so that the largest frame fits an empty queue.
    void offer(ByteBuffer frame) {
        long waiting = queuedBytes.get();
        if (waiting >= (stream == null ? UNCONNECTED_BYTES : connectedBytes)
                || (waiting + frame.capacity() > FREE_BYTES && !heap.share().hasRoomFor(0))) {
            traffic.droppedMessages.increment();
            return;
        }
        queuedBytes.addAndGet(frame.capacity());
        frames.add(frame);
        if (!drainScheduled.get() && drainScheduled.compareAndSet(false, true)) {
            IoThreads.execute(thread, scheduledDrain);
        }
    }

    @Nullable
    Stream stream() {
        return stream;
    }

    boolean hasFrames() {
        return !frames.isEmpty();
    }

    void attach(Stream opened) {
        stream = opened;
        // Writability changes in the middle of a flush, which must not be re-entered.
        opened.onWritable(() -> IoThreads.execute(thread, this::drain));
        drain();
    }

    /// Drops what was waiting: by the time there is a new connection it will be stale, and senders resend.
    void detach() {
        stream = null;
        while (take() != null) traffic.droppedMessages.increment();
        charge();
    }

    /// Lets go of the connection, when the next one is expected at once.
    void keepForNextConnection() {
        stream = null;
    }

    private void runScheduledDrain() {
        drainScheduled.set(false);
        drain();
    }

    private void drain() {
        Stream open = stream;
        if (open == null) {
            charge();
            if (hasFrames()) connect.run();
            return;
        }
        int messages = 0;
        long bytes = 0;
        while (open.connection().isWritable()) {
            ByteBuffer frame = take();
            if (frame == null) break;
            open.write(frame);
            messages++;
            bytes += frame.limit();
        }
        charge();
        open.unsent(queuedBytes.get());
        if (messages == 0) return;
        open.connection().flush();
        traffic.sentMessages.add(messages);
        traffic.sentBytes.add(bytes);
    }

    private void charge() {
        long bytes = Math.max(0, queuedBytes.get() - FREE_BYTES);
        if (bytes != chargedBytes) heap.resize(bytes);
        chargedBytes = bytes;
    }

    private @Nullable ByteBuffer take() {
        ByteBuffer frame = frames.poll();
        if (frame != null) queuedBytes.addAndGet(-frame.capacity());
        return frame;
    }
}
