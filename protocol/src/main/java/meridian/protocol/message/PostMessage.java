package meridian.protocol.message;

import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Variants;
import meridian.protocol.wire.Writer;

/// What passes between gateways and the nodes that relay letters between banks. Only after the switch to version 3 of
/// the rules.
public sealed interface PostMessage extends Message {
    Variants<PostMessage> VARIANTS = new Variants<PostMessage>("post message")
            .with(1, Listen.class, in -> new Listen(in.i64()))
            .with(2, Listening.class, _ -> new Listening())
            .with(3, Carry.class, in -> new Carry(in.u16(), in.i64(), in.i64(), new Bytes(in.bytes(Carry.MAX_BYTES))))
            .with(4, Knock.class, in -> new Knock(in.u16()));

    /// Asks a relay for what is sent to this box of the gateway's bank. A gateway repeats it twice a second.
    record Listen(long box) implements PostMessage {
        @Override
        public Lane lane() {
            return Lane.BULK;
        }

        @Override
        public void write(Writer out) {
            out.i64(box);
        }
    }

    /// The answer of a node that relays just now.
    record Listening() implements PostMessage {
        @Override
        public Lane lane() {
            return Lane.BULK;
        }

        @Override
        public void write(Writer out) {}
    }

    /// Asks a bank's writer to listen. It goes through a member, by a connection that every writer has anyway.
    ///
    /// @param bank the receiver's
    record Knock(int bank) implements PostMessage {
        @Override
        public Lane lane() {
            return Lane.DATA;
        }

        @Override
        public void write(Writer out) {
            out.u16(bank);
        }
    }

    /// Bytes that a relay passes on unread.
    ///
    /// @param bank the receiver's on the way to the relay, and the sender's on the way from it
    /// @param toBox one of the bank's gateways, or [#EVERY_BOX]
    record Carry(int bank, long fromBox, long toBox, Bytes parcel) implements PostMessage {
        public static final long EVERY_BOX = 0;
        public static final int MAX_BYTES = 384 << 10;

        @Override
        public Lane lane() {
            return Lane.BULK;
        }

        @Override
        public void write(Writer out) {
            out.u16(bank).i64(fromBox).i64(toBox).put(parcel);
        }
    }
}
