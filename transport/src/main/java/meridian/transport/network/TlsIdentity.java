package meridian.transport.network;

import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509TrustManager;
import meridian.protocol.crypto.NativeCrypto;
import meridian.protocol.crypto.Signer;
import meridian.transport.io.Tls;

/// One process's side of mutual TLS 1.3.
///
/// The TLS key is made afresh at each start and is never stored. The identity key signs it once (see [Endorsement]),
/// so that key can stay behind a [Signer]. TLS admits any peer that proves some identity; whether the ledger lists
/// that identity is decided next, in [Handshake#check], where a refusal can give its reason.
final class TlsIdentity {
    private final Signer identity;
    private final byte[] tlsKey;
    private final SslContext client;
    private final SslContext server;

    TlsIdentity(Signer identity) {
        this.identity = identity;
        try {
            // The JDK's curve first builds a table, which is slow in a cold JVM.
            var generator = KeyPairGenerator.getInstance("EC", NativeCrypto.provider());
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            KeyPair keys = generator.generateKeyPair();
            tlsKey = keys.getPublic().getEncoded();
            X509Certificate certificate = Endorsement.certify(keys, identity);
            client = build(SslContextBuilder.forClient().keyManager(keys.getPrivate(), certificate));
            server = build(
                    SslContextBuilder.forServer(keys.getPrivate(), certificate).clientAuth(ClientAuth.REQUIRE));
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalStateException("cannot set up TLS", e);
        }
    }

    /// Lets this identity speak on the connections of another in the same process.
    byte[] endorse(TlsIdentity other) {
        return Endorsement.proof(other.tlsKey, identity);
    }

    SslHandler newHandler(Channel channel, boolean dialling) {
        SslHandler handler = (dialling ? client : server).newHandler(channel.alloc());
        // A connection is closed because its peer is stuck, so do not wait long to say goodbye.
        handler.setCloseNotifyFlushTimeoutMillis(100);
        handler.setHandshakeTimeoutMillis(0); // The connection times the handshake and the hellos together.
        return handler;
    }

    private static SslContext build(SslContextBuilder builder) throws SSLException {
        return builder.protocols("TLSv1.3")
                .keyStoreType(Tls.KEY_STORE_TYPE)
                .trustManager(new EndorsedKeysOnly())
                .endpointIdentificationAlgorithm(null) // Peers are known by key, not by host name.
                .build();
    }

    private static final class EndorsedKeysOnly implements X509TrustManager {
        @Override
        public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
            Endorsement.identityOf(chain[0]);
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
            Endorsement.identityOf(chain[0]);
        }

        @Override
        public X509Certificate[] getAcceptedIssuers() {
            return new X509Certificate[0];
        }
    }
}
