package io.tidemark.security;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Creates P-256 certificates. The JDK has no public API for that. */
final class CertificateIssuer {
    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(3_650);
    /** Apple's systems refuse a server certificate that is valid for more than 825 days. */
    private static final Duration NODE_VALIDITY = Duration.ofDays(730);

    private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);
    private static final int SERIAL_BITS = 127;
    private static final Pattern HOST_NAME = Pattern.compile("(\\*\\.)?[A-Za-z0-9-]{1,63}(\\.[A-Za-z0-9-]{1,63})*");

    private CertificateIssuer() {}

    static TlsIdentity createAuthority() throws IOException, GeneralSecurityException {
        KeyPair keys = generateKeys();
        // A trust store can hold several clusters' authorities, and finds one by its name.
        X500Principal name =
                new X500Principal("CN=Tidemark cluster " + Integer.toHexString(new SecureRandom().nextInt()));
        X509v3CertificateBuilder builder = createBuilder(name, name, keys, AUTHORITY_VALIDITY)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
        return new TlsIdentity(List.of(signCertificate(builder, keys.getPrivate())), keys.getPrivate());
    }

    /** Returns an identity that is valid as a client, and as a server on {@code hosts}. */
    static TlsIdentity issueNodeIdentity(TlsIdentity authority, Collection<String> hosts)
            throws IOException, GeneralSecurityException {
        KeyPair keys = generateKeys();
        X509Certificate issuer = authority.chain().getFirst();
        GeneralName[] names = hosts.stream().map(CertificateIssuer::parseHost).toArray(GeneralName[]::new);
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        X509v3CertificateBuilder builder = createBuilder(
                        issuer.getSubjectX500Principal(), new X500Principal("CN=Tidemark node"), keys, NODE_VALIDITY)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(issuer.getPublicKey()));
        return new TlsIdentity(List.of(signCertificate(builder, authority.privateKey())), keys.getPrivate());
    }

    private static GeneralName parseHost(String host) {
        if (InetAddresses.isInetAddress(host)) {
            return new GeneralName(GeneralName.iPAddress, host);
        }
        if (!HOST_NAME.matcher(host).matches()) {
            throw new IllegalArgumentException(
                    "A host must be an IP address, a DNS name or *.DOMAIN, without a port, but is '" + host + "'");
        }
        return new GeneralName(GeneralName.dNSName, host);
    }

    private static KeyPair generateKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder createBuilder(
            X500Principal issuer, X500Principal subject, KeyPair keys, Duration validity)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(SERIAL_BITS, new SecureRandom()),
                        Date.from(now.minus(MAX_CLOCK_SKEW)),
                        Date.from(now.plus(validity)),
                        subject,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
    }

    private static X509Certificate signCertificate(X509v3CertificateBuilder builder, PrivateKey issuerKey)
            throws GeneralSecurityException {
        try {
            return new JcaX509CertificateConverter()
                    .getCertificate(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey)));
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException("Cannot sign with the authority's key, which must be an EC key", e);
        }
    }
}
