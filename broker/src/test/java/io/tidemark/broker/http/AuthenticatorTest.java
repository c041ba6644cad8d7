package io.tidemark.broker.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.grpc.netty.shaded.io.netty.handler.codec.http.DefaultHttpHeaders;
import io.tidemark.security.Access;
import io.tidemark.security.ApiKeyFile;
import io.tidemark.security.ClusterCredentials;
import io.tidemark.testsupport.Polling;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuthenticatorTest {
    @TempDir
    Path directory;

    private Path path;
    private String secret;
    private Authenticator authenticator;

    @BeforeEach
    void createKeys() throws Exception {
        ClusterCredentials credentials = ClusterCredentials.createDirectory(directory, List.of());
        secret = credentials.addKey("agent", Access.READ, List.of("tickets"));
        path = credentials.getApiKeyPath();
        authenticator = new Authenticator(path);
    }

    @Test
    void acceptsOnlyTheSecretAsABearerToken() throws IOException {
        assertThat(getKeyName("bearer  " + secret)).isEqualTo("agent");
        String storedHash = Files.readString(path).strip().replaceAll("(?s).* ", "");
        for (String header : List.of(secret, "Bearer", "Bearer ", "Basic " + secret, "Bearer " + storedHash)) {
            assertThatThrownBy(() -> getKeyName(header)).hasMessageContaining("API key");
        }
    }

    @Test
    void aPrivateListenerAcceptsOnlyItsOwnSecret() throws IOException {
        authenticator = Authenticator.forSecret("own");
        assertThat(getKeyName("Bearer own")).isEqualTo("private");
        for (String header : List.of("", "Bearer " + secret)) {
            assertThatThrownBy(() -> getKeyName(header)).hasMessageContaining("API key");
        }
    }

    @Test
    void aCopyInProgressRefusesNoKey() throws IOException {
        String content = Files.readString(path);
        Files.writeString(path, "");
        authenticator.reloadKeys();
        assertThat(getKeyName("Bearer " + secret)).isEqualTo("agent");
        Files.writeString(path, content);
        authenticator.reloadKeys();
        assertThat(getKeyName("Bearer " + secret)).isEqualTo("agent");
    }

    @Test
    void aDamagedOrMissingFileKeepsNoEarlierKey() throws IOException {
        String content = Files.readString(path);
        Files.writeString(path, content.replace("agent read", "agent raed"));
        reloadTwice();
        assertThatThrownBy(() -> getKeyName("Bearer " + secret)).hasMessageContaining("revoked");
        assertThat(ApiKeyFile.readFile(path).errors())
                .singleElement()
                .asString()
                .contains("api-keys:3: ");
        authenticator = new Authenticator(path);
        assertThatThrownBy(() -> getKeyName("Bearer " + secret)).hasMessageContaining("revoked");

        Files.writeString(path, "damaged\r\n" + content.replace("\n", "\r\n"));
        reloadTwice();
        assertThat(getKeyName("Bearer " + secret)).isEqualTo("agent");

        Files.delete(path);
        reloadTwice();
        assertThatThrownBy(() -> getKeyName("Bearer " + secret)).hasMessageContaining("revoked");
    }

    @Test
    void anInvalidLineBlocksNeitherARevocationNorAStart() throws Exception {
        ClusterCredentials credentials = ClusterCredentials.openDirectory(directory);
        String leakedSecret = credentials.addKey("leaked", Access.READ, List.of("tickets"));
        Files.writeString(path, Files.readString(path) + "helpdesk read tickets, articles\n");

        credentials.revokeKey("leaked");
        credentials.issueCertificate(List.of(), credentials.getNodeDirectory());
        authenticator = new Authenticator(path);

        assertThat(getKeyName("Bearer " + secret)).isEqualTo("agent");
        assertThatThrownBy(() -> getKeyName("Bearer " + leakedSecret)).hasMessageContaining("revoked");
        assertThat(Files.readString(path)).contains("helpdesk read tickets, articles");
        credentials.revokeKey("helpdesk");
        assertThat(Files.readString(path)).doesNotContain("helpdesk");
    }

    @Test
    void aRevocationAppliesWhileAnEarlierReadBlocks() throws Exception {
        String content = Files.readString(path);
        Path pipe = blockReads();
        try {
            Files.move(Files.writeString(directory.resolve("revoked"), ""), path, StandardCopyOption.ATOMIC_MOVE);
            for (int count = 0; count < 100 && isKeyAccepted(); count++) {
                pollKeyFile();
            }
            assertThat(isKeyAccepted()).isFalse();
        } finally {
            try (RandomAccessFile writer = new RandomAccessFile(pipe.toFile(), "rw")) {
                writer.writeBytes(content);
            }
        }
        Thread.sleep(100);
        assertThat(isKeyAccepted())
                .as("after the blocked read has returned the old keys")
                .isFalse();
    }

    @Test
    void aFileThatStaysBlockedGrantsNothingUntilItIsReplaced() throws Exception {
        Path savedFile = Files.copy(path, directory.resolve("saved"));
        Path pipe = blockReads();
        try {
            for (int count = 0; count < KeyFilePoller.MAX_UNFINISHED_POLL_COUNT; count++) {
                authenticator.pollKeyFile();
            }
            assertThat(isKeyAccepted()).isFalse();

            Files.move(savedFile, path, StandardCopyOption.ATOMIC_MOVE);
            for (int count = 0; count < 1_000 && !isKeyAccepted(); count++) {
                pollKeyFile();
            }
            assertThat(isKeyAccepted()).isTrue();
        } finally {
            new RandomAccessFile(pipe.toFile(), "rw").close();
        }
    }

    /** Replaces the key file with a FIFO, and returns another name of it once a read waits for it. */
    private Path blockReads() throws Exception {
        Path pipe = directory.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        Files.move(Files.createLink(directory.resolve("pipe-link"), pipe), path, StandardCopyOption.ATOMIC_MOVE);
        authenticator.pollKeyFile();
        Polling.createPoller(Duration.ofSeconds(60), Duration.ofMillis(5))
                .until(() -> Thread.getAllStackTraces().values().stream()
                        .flatMap(Stream::of)
                        .anyMatch(frame -> frame.getMethodName().equals("readAllLines")));
        assertThat(isKeyAccepted()).isTrue();
        return pipe;
    }

    private void pollKeyFile() throws InterruptedException {
        authenticator.pollKeyFile();
        Thread.sleep(50);
    }

    private boolean isKeyAccepted() {
        return catchThrowable(() -> getKeyName("Bearer " + secret)) == null;
    }

    private void reloadTwice() {
        authenticator.reloadKeys();
        authenticator.reloadKeys();
    }

    private String getKeyName(String authorization) {
        return authenticator
                .authenticateRequest(new DefaultHttpHeaders().set("Authorization", authorization))
                .name();
    }
}
