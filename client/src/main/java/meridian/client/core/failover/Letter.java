package meridian.client.core.failover;

import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.roster.Bank;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// What a spare and its bank's writer send each other through the members. It orders payments, so it is signed with a
/// payment key. It names one life of the writer and a line that the writer drew, so a member that sends it again later
/// achieves nothing.
///
/// @param opening of the writer's life
/// @param spare drawn by the spare for that life
/// @param line drawn by the writer, or zero until the spare has been told
/// @param serial a spare counts its letters, and the writer gives the highest that it has had
/// @param restartHeight its sender's `Certificates.restartHeight`. Gateways that differ in it do not hear each other,
///     since one of them may still believe what was voided
public record Letter(Kind kind, Hash opening, long spare, long line, long serial, Line.Frame frame, long restartHeight)
        implements Signable {
    /// Where a spare's count begins. It tells the spare's release, and any release takes any count.
    static final long FIRST_SERIAL = 7L << 60;

    private static final long FIRST_SERIAL_OF_RELEASE_5 = 3L << 61;

    /// Whether the spare is of a release before 5.0.0, which cannot run beside this one.
    public boolean isOfOutdatedSpare() {
        return serial < FIRST_SERIAL_OF_RELEASE_5;
    }

    /// Whether the spare pays as under version 4 of the rules, whichever version holds.
    public boolean isOfEarlierSpare() {
        return serial < FIRST_SERIAL;
    }

    public enum Kind {
        /// From the spare, through one member.
        FORWARD,
        /// From the spare, through every member. The writer replies through each.
        PROBE,
        REPLY,
        /// A reply of a writer whose own batches are not being certified.
        STALLED;

        public boolean isFromWriter() {
            return this == REPLY || this == STALLED;
        }
    }

    @Override
    public String purpose() {
        return "gateway-letter/2";
    }

    @Override
    public void write(Writer out) {
        out.u8(kind.ordinal())
                .put(opening)
                .i64(spare)
                .i64(line)
                .u64(serial)
                .put(frame)
                .u64(restartHeight);
    }

    /// A probe asks each member for a receipt.
    ClientMessage.Relay signed(SigningDomain domain, Signer signer) {
        var out = new Writer().put(this).put(signer.key()).put(domain.sign(signer, this));
        return new ClientMessage.Relay(kind == Kind.PROBE ? serial : 0, new Bytes(out.toBytes()));
    }

    /// What it says of itself, unchecked.
    public static boolean seemsFromWriter(ClientMessage.Relay relay) {
        try {
            return new Reader(relay.letter().array()).oneOf(Kind.values()).isFromWriter();
        } catch (MalformedException _) {
            return false;
        }
    }

    /// Null unless one of the bank's payment keys signed it.
    public static @Nullable Letter open(ClientMessage.Relay relay, SigningDomain domain, Bank bank) {
        try {
            var in = new Reader(relay.letter().array());
            var letter = new Letter(
                    in.oneOf(Kind.values()),
                    Hash.read(in),
                    in.i64(),
                    in.i64(),
                    in.u64(),
                    Line.Frame.read(in),
                    in.u64());
            PublicKey key = PublicKey.read(in);
            Signature signature = in.whole(Signature::read);
            return bank.paymentKeys().contains(key) && domain.verify(key, letter, signature) ? letter : null;
        } catch (MalformedException _) {
            return null;
        }
    }
}
