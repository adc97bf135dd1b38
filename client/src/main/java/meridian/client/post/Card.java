package meridian.client.post;

import java.nio.ByteBuffer;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// A gateway's X25519 key, vouched for by one of its bank's payment keys. A relay that repeats an old card gains
/// nothing,
/// since only that gateway ever had the secret.
record Card(Claim claim, PublicKey paymentKey, Signature signature) implements Writable {
    record Claim(int bank, Bytes lineKey) implements Signable {
        static Claim read(Reader in) {
            return new Claim(in.u16(), new Bytes(in.raw(OwnKey.BYTES)));
        }

        @Override
        public String purpose() {
            return "post-card/1";
        }

        @Override
        public void write(Writer out) {
            out.u16(bank).raw(lineKey.array());
        }
    }

    /// Where relays find its gateway.
    long box() {
        return ByteBuffer.wrap(claim.lineKey.array()).getLong() | 1;
    }

    boolean isInForce(Roster roster) {
        return roster.mayPay(claim.bank, paymentKey);
    }

    boolean isSigned(SigningDomain domain) {
        return domain.verify(paymentKey, claim, signature);
    }

    static Card read(Reader in) {
        return new Card(Claim.read(in), PublicKey.read(in), Signature.read(in));
    }

    @Override
    public void write(Writer out) {
        out.put(claim).put(paymentKey).put(signature);
    }
}
