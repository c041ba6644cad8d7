package io.tidemark.security;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** The operator's directory: the authority with its private key, and the subdirectory that nodes get. */
public final class ClusterCredentials {
    private static final String ADMIN_KEY_NAME = "admin";
    private static final List<String> LOOPBACK_HOSTS = List.of("localhost", "127.0.0.1", "::1");

    private final Path directory;

    private ClusterCredentials(Path directory) {
        this.directory = directory;
    }

    /** Creates an authority, a node certificate for {@code hosts} and an admin key in a new or empty directory. */
    public static ClusterCredentials createDirectory(Path directory, List<String> hosts)
            throws IOException, GeneralSecurityException {
        TlsIdentity authority = CertificateIssuer.createAuthority();
        TlsIdentity node = issueIdentity(authority, hosts);
        PrivateFiles.createDirectory(directory);
        try (Stream<Path> entries = Files.list(directory)) {
            if (entries.findAny().isPresent()) {
                throw new IOException(directory + " is not empty, and existing credentials are never overwritten");
            }
        }
        ClusterCredentials credentials = new ClusterCredentials(directory);
        authority.writeFiles(directory, NodeCredentials.AUTHORITY_NAME);
        writeNodeDirectory(credentials.getNodeDirectory(), authority, node, ApiKeyFile.EMPTY);
        String secret = credentials.addKey(ADMIN_KEY_NAME, Access.ADMIN, List.of(ApiKey.ALL_COLLECTIONS));
        PrivateFiles.writeFile(credentials.getAdminKeyPath(), secret + "\n");
        return credentials;
    }

    public static ClusterCredentials openDirectory(Path directory) throws IOException {
        ClusterCredentials credentials = new ClusterCredentials(directory);
        if (!Files.exists(credentials.getApiKeyPath())) {
            throw new IOException(credentials.getApiKeyPath()
                    + " is missing; pass the directory that `tidemark credentials create` was given");
        }
        return credentials;
    }

    public Path getNodeDirectory() {
        return directory.resolve(NodeCredentials.NODE_NAME);
    }

    public Path getAdminKeyPath() {
        return directory.resolve(ADMIN_KEY_NAME + ".key");
    }

    public Path getApiKeyPath() {
        return getNodeDirectory().resolve(NodeCredentials.API_KEY_FILE);
    }

    /** Writes a node directory with a new private key. Certificates that were issued earlier stay valid. */
    public void issueCertificate(List<String> hosts, Path outputDirectory)
            throws IOException, GeneralSecurityException {
        TlsIdentity authority = TlsIdentity.readFiles(directory, NodeCredentials.AUTHORITY_NAME);
        TlsIdentity node = issueIdentity(authority, hosts);
        try (FileChannel lockChannel = openLockFile()) {
            lockChannel.lock();
            writeNodeDirectory(outputDirectory, authority, node, readKeyFile());
        }
    }

    public List<ApiKey> listKeys() throws IOException {
        return readKeyFile().keys();
    }

    public ApiKeyFile readKeyFile() throws IOException {
        return ApiKeyFile.readFile(getApiKeyPath());
    }

    /** Returns the new key's secret, which is not stored. */
    public String addKey(String name, Access access, List<String> collectionPatterns) throws IOException {
        String secret = ApiKey.generateSecret();
        ApiKey newKey = new ApiKey(name, access, collectionPatterns, ApiKey.hashSecret(secret));
        updateKeys((keys, _) -> {
            if (keys.stream().anyMatch(key -> key.name().equals(name))) {
                throw new IllegalArgumentException("The key '" + name + "' exists; revoke it or choose another name");
            }
            keys.add(newKey);
        });
        return secret;
    }

    public void revokeKey(String name) throws IOException {
        updateKeys((keys, invalidLines) -> {
            // Repairing such a line would otherwise restore the key.
            boolean hadInvalidLine = invalidLines.removeIf(line -> line.split("\\s", 2)[0].equals(name));
            if (!keys.removeIf(key -> key.name().equals(name)) && !hadInvalidLine) {
                throw new IllegalArgumentException("No key has the name '" + name + "'");
            }
        });
    }

    /** The lock keeps a concurrent addition from restoring a revoked key. */
    private void updateKeys(BiConsumer<List<ApiKey>, List<String>> update) throws IOException {
        try (FileChannel lockChannel = openLockFile()) {
            lockChannel.lock();
            ApiKeyFile file = readKeyFile();
            List<ApiKey> keys = new ArrayList<>(file.keys());
            List<String> invalidLines = new ArrayList<>(file.invalidLines());
            update.accept(keys, invalidLines);
            ApiKeyFile.writeFile(getApiKeyPath(), keys, invalidLines);
        }
    }

    private FileChannel openLockFile() throws IOException {
        return FileChannel.open(directory.resolve(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    private static TlsIdentity issueIdentity(TlsIdentity authority, List<String> hosts)
            throws IOException, GeneralSecurityException {
        Set<String> allHosts = new LinkedHashSet<>(hosts);
        allHosts.addAll(LOOPBACK_HOSTS);
        return CertificateIssuer.issueNodeIdentity(authority, allHosts);
    }

    private static void writeNodeDirectory(Path output, TlsIdentity authority, TlsIdentity node, ApiKeyFile keyFile)
            throws IOException {
        PrivateFiles.createDirectory(output);
        authority.writeCertificates(output, NodeCredentials.AUTHORITY_NAME);
        node.writeFiles(output, NodeCredentials.NODE_NAME);
        ApiKeyFile.writeFile(output.resolve(NodeCredentials.API_KEY_FILE), keyFile.keys(), keyFile.invalidLines());
    }
}
