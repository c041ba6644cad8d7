package io.tidemark.storage;

import static io.tidemark.storage.MockAwsServer.readBody;
import static io.tidemark.storage.MockAwsServer.sendResponse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class S3CredentialsTest {
    private static final String ROLE = "arn:aws:iam::123456789012:role/search";
    private static final String JSON_CREDENTIALS = """
            {"AccessKeyId": "role-key", "SecretAccessKey": "secret", "Token": "role-token", "Expiration": "2999-01-01T00:00:00Z"}""";

    @AutoClose
    private final MockAwsServer server = new MockAwsServer();

    private final List<String> stsRequests = new CopyOnWriteArrayList<>();

    /** The content of every object is the credentials of its request. */
    @BeforeEach
    void addObjectHandler() {
        server.addHandler(
                "/bucket",
                exchange -> sendResponse(
                        exchange,
                        200,
                        exchange.getRequestHeaders().getFirst("Authorization") + " "
                                + exchange.getRequestHeaders().getFirst("X-Amz-Security-Token")));
    }

    @Test
    void sendsTheSessionToken() throws IOException {
        assertThat(readCredentials(Map.of(
                        "AWS_ACCESS_KEY_ID", "key", "AWS_SECRET_ACCESS_KEY", "secret", "AWS_SESSION_TOKEN", "session")))
                .contains("Credential=key/")
                .endsWith(" session");
    }

    @Test
    void assumesARoleWithTheStaticKeys() throws IOException {
        addStsHandler("AssumeRole");
        assertRoleIsUsed(Map.of("AWS_ACCESS_KEY_ID", "key", "AWS_SECRET_ACCESS_KEY", "secret", "AWS_ROLE_ARN", ROLE));
        assertThat(stsRequests.getFirst())
                .contains("Credential=key/", "Action=AssumeRole&", "role%2Fsearch", "RoleSessionName=tidemark");
    }

    @Test
    void renewsAWebIdentityWithTheRotatedToken(@TempDir Path directory) throws IOException {
        addStsHandler("AssumeRoleWithWebIdentity");
        Path tokenFile = Files.writeString(directory.resolve("token"), "first");
        try (ObjectStore store =
                server.openStore(Map.of("AWS_ROLE_ARN", ROLE, "AWS_WEB_IDENTITY_TOKEN_FILE", tokenFile.toString()))) {
            assertThat(store.readObject("key"))
                    .asString()
                    .contains("Credential=role-key/")
                    .endsWith(" role-token");
            assertThat(stsRequests.getFirst()).contains("WebIdentityToken=first");
            Files.writeString(tokenFile, "second");
            Awaitility.await().atMost(Duration.ofMinutes(1)).untilAsserted(() -> {
                store.readObject("key");
                assertThat(stsRequests.getLast()).contains("WebIdentityToken=second");
            });
        }
    }

    @Test
    void readsAnInstanceRoleFromTheConfiguredEndpoint() throws IOException {
        server.addHandler("/latest/api/token", exchange -> sendResponse(exchange, 200, "metadata-token"));
        server.addHandler(
                "/latest/meta-data/iam/security-credentials/",
                exchange -> sendResponse(
                        exchange,
                        200,
                        exchange.getRequestURI().getPath().endsWith("/search") ? JSON_CREDENTIALS : "search"));
        assertRoleIsUsed(Map.of("AWS_EC2_METADATA_SERVICE_ENDPOINT", server.getUrl()));
    }

    @Test
    void readsAContainerRoleFromTheConfiguredEndpoint() throws IOException {
        server.addHandler("/container", exchange -> sendResponse(exchange, 200, JSON_CREDENTIALS));
        String url = server.getUrl() + "/container";
        // The SDK's equivalent of the environment variable, which a test cannot set.
        System.setProperty("aws.containerCredentialsFullUri", url);
        try {
            assertRoleIsUsed(Map.of("AWS_CONTAINER_CREDENTIALS_FULL_URI", url));
        } finally {
            System.clearProperty("aws.containerCredentialsFullUri");
        }
    }

    @Test
    void refusesAnIncompleteConfiguration() {
        assertThatThrownBy(() -> server.openStore(Map.of())).hasMessageContaining("needs credentials");
        assertThatThrownBy(() -> server.openStore(Map.of("AWS_ACCESS_KEY_ID", "key")))
                .hasMessageContaining("AWS_SECRET_ACCESS_KEY must be set");
        assertThatThrownBy(() -> server.openStore(Map.of("AWS_WEB_IDENTITY_TOKEN_FILE", "token")))
                .hasMessageContaining("AWS_ROLE_ARN must be set");
        assertThatThrownBy(() -> server.openStore(Map.of("AWS_EC2_METADATA_SERVICE_ENDPOINT", "true")))
                .hasMessageContaining("URL, but is 'true'");
    }

    /** The credentials expire so soon that the SDK renews them on their next use. */
    private void addStsHandler(String action) {
        server.addHandler("/", exchange -> {
            stsRequests.add(exchange.getRequestHeaders().getFirst("Authorization") + " " + readBody(exchange));
            sendResponse(exchange, 200, """
                    <%1$sResponse><%1$sResult><Credentials>
                    <AccessKeyId>role-key</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>
                    <SessionToken>role-token</SessionToken><Expiration>%2$s</Expiration>
                    </Credentials></%1$sResult></%1$sResponse>""".formatted(action, Instant.now().plusSeconds(62)));
        });
    }

    private void assertRoleIsUsed(Map<String, String> variables) throws IOException {
        assertThat(readCredentials(variables)).contains("Credential=role-key/").endsWith(" role-token");
    }

    private String readCredentials(Map<String, String> variables) throws IOException {
        try (ObjectStore store = server.openStore(variables)) {
            return new String(store.readObject("key"), StandardCharsets.UTF_8);
        }
    }
}
