package io.tidemark.security;

import io.grpc.util.CertificateUtils;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;

/** A certificate chain and its private key, stored as {@code NAME.pem} and {@code NAME-key.pem}. */
public record TlsIdentity(List<X509Certificate> chain, PrivateKey privateKey) {
    static TlsIdentity readFiles(Path directory, String name) throws IOException {
        List<X509Certificate> chain = readCertificates(getCertificatePath(directory, name));
        Path keyPath = directory.resolve(name + "-key.pem");
        PrivateFiles.checkPrivate(keyPath);
        try (InputStream input = Files.newInputStream(keyPath)) {
            return new TlsIdentity(chain, CertificateUtils.getPrivateKey(input));
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new IOException(keyPath + " is not an unencrypted EC or RSA key in PKCS #8 PEM form", e);
        }
    }

    static Path getCertificatePath(Path directory, String name) {
        return directory.resolve(name + ".pem");
    }

    static List<X509Certificate> readCertificates(Path path) throws IOException {
        try (InputStream input = Files.newInputStream(path)) {
            List<X509Certificate> certificates = List.of(CertificateUtils.getX509Certificates(input));
            if (certificates.isEmpty()) {
                throw new IOException(path + " holds no certificate");
            }
            return certificates;
        } catch (GeneralSecurityException e) {
            throw new IOException(path + " is not a PEM certificate file", e);
        }
    }

    void writeFiles(Path directory, String name) throws IOException {
        PrivateFiles.writeFile(
                directory.resolve(name + "-key.pem"), formatPem(List.of(new JcaPKCS8Generator(privateKey, null))));
        writeCertificates(directory, name);
    }

    void writeCertificates(Path directory, String name) throws IOException {
        PrivateFiles.writeFile(getCertificatePath(directory, name), formatPem(chain));
    }

    public Instant getExpiry() {
        return chain.getFirst().getNotAfter().toInstant();
    }

    /** Leaves out the private key. */
    @Override
    public String toString() {
        return chain.getFirst().getSubjectX500Principal().toString();
    }

    private static String formatPem(List<?> objects) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            for (Object object : objects) {
                writer.writeObject(object);
            }
        }
        return text.toString();
    }
}
