package meridian.client.post;

import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Variants;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// What a relay carries from one gateway to another.
sealed interface Parcel extends Writable {
    Variants<Parcel> VARIANTS = new Variants<Parcel>("parcel")
            .with(1, Greeting.class, in -> new Greeting(Card.read(in), in.bool()))
            .with(2, Frame.class, in -> new Frame(in.u64(), new Bytes(in.bytes(in.remaining()))));

    /// One that is a call asks for the receiver's card in return.
    record Greeting(Card card, boolean isCall) implements Parcel {
        @Override
        public void write(Writer out) {
            out.put(card).bool(isCall);
        }
    }

    /// Letters, and the numbers of the frames that have arrived, encrypted.
    record Frame(long number, Bytes sealed) implements Parcel {
        @Override
        public void write(Writer out) {
            out.u64(number).put(sealed);
        }
    }
}
