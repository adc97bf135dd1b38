package meridian.testkit.simulation.machine;

import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.crypto.Signer;

/// Charges a processor for each signature that its process makes or checks.
public record MeteredSignatures(SignatureScheme scheme, Processor processor) implements SignatureScheme {
    private record MeteredSigner(Signer signer, Processor processor) implements Signer {
        @Override
        public PublicKey key() {
            return signer.key();
        }

        @Override
        public Signature sign(byte[] message) {
            processor.work(processor.costs().signing());
            return signer.sign(message);
        }
    }

    @Override
    public Signer signer(byte[] seed) {
        return new MeteredSigner(scheme.signer(seed), processor);
    }

    @Override
    public boolean isValidKey(PublicKey key) {
        return scheme.isValidKey(key);
    }

    @Override
    public boolean verify(PublicKey key, byte[] message, Signature signature) {
        processor.tally().add(Tally.Deed.CHECKS, 1);
        processor.work(processor.costs().verifying());
        return scheme.verify(key, message, signature);
    }
}
