package io.tidemark.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterCredentialsTest {
    @TempDir
    Path parentDirectory;

    private Path directory;
    private ClusterCredentials credentials;

    @BeforeEach
    void createCredentials() throws Exception {
        directory = parentDirectory.resolve("credentials");
        credentials = ClusterCredentials.createDirectory(directory, List.of("*.search.test", "192.0.2.1"));
    }

    @Test
    void filesArePrivateAndNodesGetNoSecretOfTheOperator() throws IOException {
        String adminSecret = Files.readString(credentials.getAdminKeyPath()).strip();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.filter(path -> !path.endsWith(".lock")).toList()) {
                assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                        .as(path.toString())
                        .endsWith("------");
            }
        }
        assertThat(credentials.getNodeDirectory().toFile().list())
                .containsExactlyInAnyOrder("ca.pem", "node.pem", "node-key.pem", "api-keys");
        assertThat(credentials.getApiKeyPath())
                .content()
                .contains(ApiKey.hashSecret(adminSecret))
                .doesNotContain(adminSecret);
    }

    @Test
    void keysAreAddedAndRevoked() throws IOException {
        String secret = credentials.addKey("agent", Access.READ, List.of("tickets", "acme-*"));
        ApiKey key = credentials.listKeys().getLast();
        assertThat(key.secretHash()).isEqualTo(ApiKey.hashSecret(secret));
        assertThat(Stream.of("tickets", "tickets2", "ticket", "acme-", "acme-eu", "acme", "Acme-eu")
                        .filter(key::coversCollection))
                .containsExactly("tickets", "acme-", "acme-eu");
        assertThatThrownBy(() -> credentials.addKey("agent", Access.READ, List.of("*")))
                .hasMessageContaining("exists");

        credentials.revokeKey("agent");
        assertThat(credentials.listKeys()).extracting(ApiKey::name).containsExactly("admin");
        assertThatThrownBy(() -> credentials.revokeKey("agent")).hasMessageContaining("No key");
    }

    @Test
    void invalidInputIsRefused() throws IOException {
        assertThatThrownBy(() -> ClusterCredentials.createDirectory(directory, List.of()))
                .hasMessageContaining("not empty");
        assertThatThrownBy(() -> credentials.issueCertificate(List.of("host:7600"), parentDirectory))
                .hasMessageContaining("without a port");
        assertThatThrownBy(() -> credentials.addKey("a b", Access.READ, List.of("*")))
                .hasMessageContaining("key name");
        for (String pattern : List.of("", "a*b", "*a", "a b", "a\nb", "a,b")) {
            assertThatThrownBy(() -> credentials.addKey("a", Access.READ, List.of(pattern)))
                    .hasMessageContaining("Collections must be");
        }
        assertThatThrownBy(() -> new NodeCredentials(directory)).hasMessageContaining("no readable node.pem");
        Files.setPosixFilePermissions(
                credentials.getNodeDirectory().resolve("node-key.pem"), PosixFilePermissions.fromString("rw-r--r--"));
        assertThatThrownBy(() -> new NodeCredentials(credentials.getNodeDirectory()))
                .hasMessageContaining("chmod 600");
    }

    @Test
    void noPrefixOfALineIsAKey() throws IOException {
        String line = credentials.listKeys().getFirst().formatLine();
        for (int length = 0; length < line.length(); length++) {
            String prefix = line.substring(0, length);
            assertThatThrownBy(() -> ApiKey.parseLine(prefix)).isInstanceOf(IllegalArgumentException.class);
        }
    }
}
