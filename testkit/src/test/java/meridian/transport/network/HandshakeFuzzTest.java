package meridian.transport.network;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayInputStream;
import java.security.KeyPairGenerator;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.crypto.Signer;
import meridian.protocol.message.Lane;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.testkit.fuzz.Fuzzer;
import org.junit.jupiter.api.Test;

/// What a stranger can send before it has shown who it is.
class HandshakeFuzzTest {
    @Test
    void preambles() {
        Fuzzer.binary(
                List.of(new Preamble(Lane.values()[1], true).encoded()),
                MalformedException.class,
                input -> assertArrayEquals(
                        input, Reader.decode(input, Preamble::read).encoded()));
    }

    @Test
    void greetings() {
        var samples = List.of(
                new Hello(Hash.ZERO, new Peer.Node("core-1"), 7, "core-2", Lane.VOTES, "").encoded(),
                new Hello(Hash.ZERO, new Peer.Gateway(3, 7), 7, "core-2", Lane.DATA, "unknown_key: who?").encoded());
        Fuzzer.binary(samples, MalformedException.class, input -> {
            try {
                assertArrayEquals(input, Reader.decode(input, Hello::read).encoded());
            } catch (Refusal e) {
                throw new MalformedException(e.code());
            }
        });
    }

    @Test
    void noChangedCertificateBindsAnotherKeyOrIdentity() throws Exception {
        Signer identity = Ed25519.SCHEME.signer(new byte[SignatureScheme.SEED_BYTES]);
        var keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
        var factory = CertificateFactory.getInstance("X.509");

        Fuzzer.binary(List.of(Endorsement.certify(keys, identity).getEncoded()), CertificateException.class, input -> {
            var certificate = (X509Certificate) factory.generateCertificate(new ByteArrayInputStream(input));
            assertEquals(identity.key(), Endorsement.identityOf(certificate));
            assertEquals(keys.getPublic(), certificate.getPublicKey());
        });
    }
}
