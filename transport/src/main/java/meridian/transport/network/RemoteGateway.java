package meridian.transport.network;

import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicReferenceArray;
import meridian.protocol.flow.Budget;
import meridian.protocol.flow.SharedRoom;
import meridian.protocol.message.Lane;

/// Our way to one gateway session: the streams that it has dialled. A frame for a lane that it has not dialled
/// waits while the gateway is invited to do so.
final class RemoteGateway {
    private static final int MAX_WAITING_BYTES = 1 << 20;
    private static final SharedRoom ROOM = new SharedRoom(64 << 20, 2 << 10);

    private record Waiting(Lane lane, ByteBuffer frame) {}

    private final Endpoint endpoint;
    private final AtomicReferenceArray<Outbox> lanes = new AtomicReferenceArray<>(Lane.values().length);
    private final Queue<Waiting> waiting = new ArrayDeque<>();
    private long waitingBytes;

    RemoteGateway(Endpoint endpoint) {
        this.endpoint = endpoint;
    }

    void send(Lane lane, ByteBuffer frame) {
        Outbox outbox = lanes.get(lane.ordinal());
        if (outbox != null) outbox.offer(frame);
        else await(lane, frame);
    }

    private synchronized void await(Lane lane, ByteBuffer frame) {
        Outbox outbox = lanes.get(lane.ordinal());
        if (outbox != null) {
            outbox.offer(frame);
            return;
        }
        if (!isGone()
                && waitingBytes < MAX_WAITING_BYTES
                && ROOM.admits(
                        frame.capacity(),
                        waitingBytes,
                        endpoint.bytesAwaitingLanes().get())) {
            waiting.add(new Waiting(lane, frame));
            charge(frame.capacity());
        } else {
            endpoint.traffic(lane).droppedMessages.increment();
        }
        invite(lane);
    }

    private void charge(long bytes) {
        waitingBytes += bytes;
        endpoint.bytesAwaitingLanes().addAndGet(bytes);
    }

    private void invite(Lane lane) {
        Outbox votes = lanes.get(Lane.VOTES.ordinal());
        if (votes != null) votes.offer(Frames.invitation(lane));
    }

    /// Takes a new stream, on its connection's thread, in place of any that the lane had.
    synchronized void attach(Lane lane, Stream stream, EventLoop thread) {
        // Its stream charges what a gateway leaves unread.
        var outbox = new Outbox(
                thread,
                lane,
                endpoint.traffic(lane),
                Budget.unbounded().newShare().newClaim(),
                () -> {});
        outbox.attach(stream);
        for (var frames = waiting.iterator(); frames.hasNext(); ) {
            Waiting next = frames.next();
            if (next.lane != lane) continue;
            outbox.offer(next.frame);
            charge(-next.frame.capacity());
            frames.remove();
        }
        Outbox old = lanes.getAndSet(lane.ordinal(), outbox);
        Stream replaced = old == null ? null : old.stream();
        if (replaced != null) replaced.close("replaced: the gateway dialled again");
        waiting.stream().map(Waiting::lane).distinct().forEach(this::invite);
    }

    /// Whether the lane was still using this stream.
    synchronized boolean detach(Lane lane, Stream stream) {
        Outbox outbox = lanes.get(lane.ordinal());
        if (outbox == null || !stream.equals(outbox.stream())) return false;
        lanes.set(lane.ordinal(), null);
        outbox.detach();
        if (isGone()) {
            waiting.clear();
            charge(-waitingBytes);
        }
        return true;
    }

    synchronized boolean isGone() {
        for (int i = 0; i < lanes.length(); i++) {
            if (lanes.get(i) != null) return false;
        }
        return true;
    }
}
