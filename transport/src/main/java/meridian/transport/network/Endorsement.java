package meridian.transport.network;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import meridian.protocol.crypto.CryptoFailure;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.NativeCrypto;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1Integer;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.ASN1Primitive;
import org.bouncycastle.asn1.BERTags;
import org.bouncycastle.asn1.DERBitString;
import org.bouncycastle.asn1.DERSequence;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.Extensions;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.asn1.x509.TBSCertificate;
import org.bouncycastle.asn1.x509.Time;
import org.bouncycastle.asn1.x509.V3TBSCertificateGenerator;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;

/// An identity key's signature on a TLS key, carried in an extension of a self-signed certificate. Nothing else in
/// the certificate is believed, its dates included, so a wrong clock cuts nobody off.
///
/// @param tlsKey the certificate's SubjectPublicKeyInfo
record Endorsement(byte[] tlsKey) implements Signable {
    /// Under 2.25, an arc is a UUID and needs no registration.
    private static final String EXTENSION = "2.25.203614795318407623118532915807249031271";

    /// Not bound to a ledger, so that a peer with another genesis gets far enough to be told so.
    private static final SigningDomain DOMAIN = new SigningDomain(Hash.ZERO, Ed25519.SCHEME);

    private static final AlgorithmIdentifier ALGORITHM = new AlgorithmIdentifier(X9ObjectIdentifiers.ecdsa_with_SHA256);

    @Override
    public String purpose() {
        return "tls-key/1";
    }

    @Override
    public void write(Writer out) {
        out.bytes(tlsKey);
    }

    static X509Certificate certify(KeyPair keys, Signer identity) throws GeneralSecurityException, IOException {
        TBSCertificate body = body(keys.getPublic().getEncoded(), identity);
        var signer = java.security.Signature.getInstance("SHA256withECDSA", NativeCrypto.provider());
        signer.initSign(keys.getPrivate());
        signer.update(body.getEncoded());
        var certificate = new DERSequence(new ASN1Encodable[] {body, ALGORITHM, new DERBitString(signer.sign())});
        return (X509Certificate) CertificateFactory.getInstance("X.509")
                .generateCertificate(new ByteArrayInputStream(certificate.getEncoded()));
    }

    /// The identity that has signed this certificate's key.
    static PublicKey identityOf(X509Certificate certificate) throws CertificateException {
        byte[] extension = certificate.getExtensionValue(EXTENSION);
        if (extension == null) throw new CertificateException("the certificate names no identity key");
        try {
            return identityOf(ASN1OctetString.getInstance(extension).getOctets(), certificate);
        } catch (IllegalArgumentException e) {
            throw new CertificateException("the certificate's endorsement is malformed", e);
        }
    }

    /// The identity that has signed this certificate's key, by a [#proof] that came in it or after it.
    static PublicKey identityOf(byte[] proof, X509Certificate certificate) throws CertificateException {
        try {
            var in = new Reader(proof);
            PublicKey identity = PublicKey.read(in);
            var endorsement = new Endorsement(certificate.getPublicKey().getEncoded());
            if (DOMAIN.verify(identity, endorsement, in.whole(Signature::read))) return identity;
        } catch (CryptoFailure ours) {
            throw ours;
        } catch (RuntimeException e) {
            throw new CertificateException("the certificate's endorsement is malformed", e);
        }
        throw new CertificateException("the identity key has not signed the certificate's key");
    }

    static byte[] proof(byte[] tlsKey, Signer identity) {
        return new Writer()
                .put(identity.key())
                .put(DOMAIN.sign(identity, new Endorsement(tlsKey)))
                .toBytes();
    }

    private static TBSCertificate body(byte[] tlsKey, Signer identity) throws IOException {
        byte[] proof = proof(tlsKey, identity);
        var name = new X500Name("CN=meridian");
        var body = new V3TBSCertificateGenerator();
        body.setSerialNumber(new ASN1Integer(1));
        body.setIssuer(name);
        body.setSubject(name);
        body.setStartDate(time(BERTags.UTC_TIME, "700101000000Z"));
        body.setEndDate(time(BERTags.GENERALIZED_TIME, "99991231235959Z"));
        body.setSubjectPublicKeyInfo(SubjectPublicKeyInfo.getInstance(tlsKey));
        body.setSignature(ALGORITHM);
        body.setExtensions(new Extensions(new Extension(new ASN1ObjectIdentifier(EXTENSION), false, proof)));
        return body.generateTBSCertificate();
    }

    /// The library's constructors check a text by parsing it, for which a starting JVM would list all its locales.
    private static Time time(int tag, String text) throws IOException {
        return Time.getInstance(ASN1Primitive.fromByteArray(new Writer()
                .u8(tag)
                .u8(text.length())
                .raw(text.getBytes(US_ASCII))
                .toBytes()));
    }
}
