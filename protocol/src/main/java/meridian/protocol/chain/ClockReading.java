package meridian.protocol.chain;

import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// A member's signed word on what its clock shows, not yet known to be valid. It is no statement: clocks may jump, so
/// two readings never conflict.
public record ClockReading(Said said, int seat, Signature signature) implements Writable {
    /// How many blocks a reading lasts. Otherwise liars could save up readings from clocks that were each fast for a
    /// moment, months apart.
    public static final int LASTS_BLOCKS = 256;

    /// What is signed.
    ///
    /// @param height the highest that the member knew to be final
    /// @param wallMillis from version 5 of the rules, it may be earlier than the clock: see `WindowPace`
    public record Said(long epoch, long height, long wallMillis) implements Signable {
        @Override
        public String purpose() {
            return "clock/1";
        }

        @Override
        public void write(Writer out) {
            out.u64(epoch).u64(height).i64(wallMillis);
        }
    }

    /// Whether it is recent enough for a block of this height, and late enough for one of this time.
    public boolean allows(long height, long timeMillis) {
        return height - LASTS_BLOCKS <= said.height() && timeMillis - Limits.CLOCK_LEAD_MILLIS <= said.wallMillis();
    }

    public boolean isValid(SigningDomain domain, Committee committee) {
        return said.epoch() == committee.epoch()
                && seat < committee.size()
                && domain.verify(committee.member(seat).votingKey(), said, signature);
    }

    public static ClockReading read(Reader in) {
        return new ClockReading(new Said(in.u64(), in.u64(), in.i64()), in.u8(), Signature.read(in));
    }

    @Override
    public void write(Writer out) {
        out.put(said).u8(seat).put(signature);
    }
}
