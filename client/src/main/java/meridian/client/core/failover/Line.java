package meridian.client.core.failover;

import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// One end of a stream of messages between two gateways. The members that carry it may lose, repeat, delay or reorder
/// its frames, and each message still arrives at most once and in order. Its owner decides when to [#repeat].
final class Line {
    private static final int PIECE_BYTES = 128 << 10;
    private static final int FRAME_BYTES = 256 << 10;
    private static final int WINDOW_BYTES = 2 << 20;
    private static final int PIECE_OVERHEAD_BYTES = 16;

    /// Each frame costs a signature at both ends and wakes a member, so messages gather for this long after one.
    private static final long GATHERING_NANOS = 3_000_000;

    /// An acknowledgement waits this long for a message to travel with.
    private static final long ACKNOWLEDGING_NANOS = 10_000_000;

    /// Part of a message, and the last if it `ends` it.
    record Piece(long number, boolean ends, Bytes bytes) implements Writable {
        static Piece read(Reader in) {
            return new Piece(in.u64(), in.bool(), new Bytes(in.bytes(PIECE_BYTES)));
        }

        @Override
        public void write(Writer out) {
            out.u64(number).bool(ends).bytes(bytes.array());
        }

        int weight() {
            return PIECE_OVERHEAD_BYTES + bytes.size();
        }
    }

    /// What one letter carries.
    ///
    /// @param sent how many pieces its sender has sent in all
    /// @param received how many it has had with no gap
    record Frame(long sent, long received, List<Piece> pieces) implements Writable {
        static final Frame EMPTY = new Frame(0, 0, List.of());

        static Frame read(Reader in) {
            return new Frame(in.u64(), in.u64(), in.list(FRAME_BYTES / PIECE_OVERHEAD_BYTES, Piece::read));
        }

        @Override
        public void write(Writer out) {
            out.u64(sent).u64(received).list(pieces);
        }
    }

    private record Sent(Piece piece, long nanos) {}

    private final Loop loop;
    private final Consumer<Frame> carrier;
    private final ArrayDeque<Piece> unsent = new ArrayDeque<>();
    private final ArrayDeque<Sent> unacknowledged = new ArrayDeque<>();
    private final TreeMap<Long, Piece> early = new TreeMap<>();
    private ByteArrayOutputStream partial = new ByteArrayOutputStream();
    private long added;
    private long received;
    private long acknowledgedToPeer;
    private long sentByPeer;
    private int unsentBytes;
    private int unacknowledgedBytes;
    private long nextFrameNanos;
    private boolean flushPlanned;
    private boolean acknowledgementPlanned;

    Line(Loop loop, Consumer<Frame> carrier) {
        this.loop = loop;
        this.carrier = carrier;
        nextFrameNanos = loop.nanoTime();
    }

    boolean hasRoom() {
        return unsentBytes + unacknowledgedBytes < WINDOW_BYTES;
    }

    void send(byte[] message) {
        for (int start = 0; start < message.length; start += PIECE_BYTES) {
            int end = Math.min(message.length, start + PIECE_BYTES);
            unsent.add(new Piece(added++, end == message.length, new Bytes(Arrays.copyOfRange(message, start, end))));
            unsentBytes += unsent.getLast().weight();
        }
        planFlush();
    }

    /// Takes a frame of the other end, and returns the messages that it completes.
    List<byte[]> receive(Frame frame) {
        while (!unacknowledged.isEmpty() && unacknowledged.element().piece.number < frame.received)
            unacknowledgedBytes -= unacknowledged.remove().piece.weight();
        sentByPeer = Math.max(sentByPeer, frame.sent);
        for (Piece piece : frame.pieces) {
            if (piece.number >= received) early.put(piece.number, piece);
        }
        var messages = new ArrayList<byte[]>();
        for (Piece next; (next = early.remove(received)) != null; received++) {
            partial.writeBytes(next.bytes.array());
            if (!next.ends) continue;
            messages.add(partial.toByteArray());
            partial = new ByteArrayOutputStream();
        }
        if (!unsent.isEmpty()) planFlush();
        if (received > acknowledgedToPeer) planAcknowledgement();
        return messages;
    }

    /// Whether something seems lost: a piece of the other end's is missing, or one of ours is unacknowledged since
    /// then.
    boolean hasLoss(long sinceNanos) {
        return sentByPeer > received || (!unacknowledged.isEmpty() && unacknowledged.element().nanos - sinceNanos < 0);
    }

    /// A frame with the oldest pieces that are not acknowledged.
    Frame repeat() {
        var pieces = new ArrayList<Piece>();
        int bytes = 0;
        for (Sent sent : unacknowledged) {
            if (bytes >= FRAME_BYTES) break;
            pieces.add(sent.piece);
            bytes += sent.piece.weight();
        }
        return frameOf(pieces);
    }

    private void planFlush() {
        if (flushPlanned) return;
        flushPlanned = true;
        long waitNanos = nextFrameNanos - loop.nanoTime();
        if (waitNanos > 0) loop.after(waitNanos, this::flush);
        else loop.post(this::flush);
    }

    void flush() {
        flushPlanned = false;
        while (!unsent.isEmpty() && unacknowledgedBytes < WINDOW_BYTES) {
            var pieces = new ArrayList<Piece>();
            for (int bytes = 0; !unsent.isEmpty() && bytes < FRAME_BYTES; ) {
                Piece piece = unsent.remove();
                pieces.add(piece);
                bytes += piece.weight();
                unsentBytes -= piece.weight();
                unacknowledged.add(new Sent(piece, loop.nanoTime()));
                unacknowledgedBytes += piece.weight();
            }
            carrier.accept(frameOf(pieces));
            nextFrameNanos = loop.nanoTime() + GATHERING_NANOS;
        }
    }

    private void planAcknowledgement() {
        if (acknowledgementPlanned) return;
        acknowledgementPlanned = true;
        long due = received;
        loop.after(ACKNOWLEDGING_NANOS, () -> {
            acknowledgementPlanned = false;
            if (acknowledgedToPeer < due) carrier.accept(frameOf(List.of()));
            else if (acknowledgedToPeer < received) planAcknowledgement();
        });
    }

    private Frame frameOf(List<Piece> pieces) {
        acknowledgedToPeer = received;
        return new Frame(added - unsent.size(), received, pieces);
    }
}
