package meridian.transport.network;

import java.nio.ByteBuffer;
import meridian.protocol.message.Lane;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// A frame is a signed 32-bit header. A positive one is the length of the payload that follows; the others stand alone.
final class Frames {
    static final int HEADER_BYTES = Integer.BYTES;

    /// Shows that the sender is alive.
    static final int PING = 0;

    /// The sender has closed the current stream.
    static final int END = -128;

    /// This and all below it name the stream of the frames that follow. Until the first, that is stream 0.
    private static final int SWITCH = -256;

    private Frames() {}

    /// The bytes from position 0 to the limit. Links share the result, so nobody may change it.
    static ByteBuffer of(Writable payload) {
        ByteBuffer frame = new Writer(512).u32(0).put(payload).view();
        return frame.putInt(0, frame.remaining() - HEADER_BYTES);
    }

    static ByteBuffer ping() {
        return bare(PING);
    }

    static ByteBuffer end() {
        return bare(END);
    }

    static ByteBuffer switchTo(int stream) {
        return bare(SWITCH - stream);
    }

    static boolean isSwitch(int header) {
        return header <= SWITCH;
    }

    static int switchedTo(int header) {
        return SWITCH - header;
    }

    /// Asks a gateway to dial this lane, because the node has something to send on it.
    static ByteBuffer invitation(Lane lane) {
        return bare(-1 - lane.ordinal());
    }

    static Lane invitedLane(int header) {
        if (-1 - header >= Lane.values().length) throw new Refusal("malformed_frame", "unknown header " + header);
        return Lane.values()[-1 - header];
    }

    private static ByteBuffer bare(int header) {
        return ByteBuffer.allocate(HEADER_BYTES).putInt(0, header);
    }
}
