package meridian.testkit.simulation.machine;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.crypto.Signer;

/// Stands in for Ed25519 at a thousandth of the cost. A signature is the public key and a checksum of the message, so
/// any accidental change spoils it. Anyone could forge one: adversaries sign only with the keys that a scenario hands
/// them.
public final class FakeSignatures implements SignatureScheme {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private record FakeSigner(PublicKey key) implements Signer {
        @Override
        public Signature sign(byte[] message) {
            byte[] signature = Arrays.copyOf(key.bytes().array(), Signature.BYTES);
            long sum = checksum((long) LONGS.get(signature, 0), message);
            for (int at = PublicKey.BYTES; at < Signature.BYTES; at += Long.BYTES) LONGS.set(signature, at, sum);
            return Signature.of(signature);
        }
    }

    /// The private half of any key, as an adversary has it for a node that it has corrupted.
    public static Signer signerOf(PublicKey key) {
        return new FakeSigner(key);
    }

    @Override
    public Signer signer(byte[] seed) {
        return signerOf(PublicKey.of(Sha256.digest().digest(seed)));
    }

    @Override
    public boolean isValidKey(PublicKey key) {
        return true;
    }

    @Override
    public boolean verify(PublicKey key, byte[] message, Signature signature) {
        return signerOf(key).sign(message).equals(signature);
    }

    private static long checksum(long start, byte[] message) {
        long sum = mix(start + message.length);
        int at = 0;
        for (; at + Long.BYTES <= message.length; at += Long.BYTES) sum = mix(sum ^ (long) LONGS.get(message, at));
        for (; at < message.length; at++) sum = mix(sum ^ message[at]);
        return sum;
    }

    private static long mix(long value) {
        long spread = value * 0x9e3779b97f4a7c15L;
        return spread ^ (spread >>> 29);
    }
}
