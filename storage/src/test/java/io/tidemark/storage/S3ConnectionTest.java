package io.tidemark.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class S3ConnectionTest {
    /** The SDK resolves this system property together with {@code AWS_ENDPOINT_URL_S3}, which a test cannot set. */
    private static final String ENDPOINT_PROPERTY = "aws.endpointUrlS3";

    @Test
    void reportsAnEndpointThatOnlyTheSdkResolves() {
        try (MockAwsServer server = new MockAwsServer()) {
            System.setProperty(ENDPOINT_PROPERTY, server.getUrl());
            try (S3Connection connection = new S3Connection(MockAwsServer.STATIC_KEYS, S3ObjectStore.IDLE_TIMEOUT)) {
                assertThat(connection.findEndpoint()).contains(URI.create(server.getUrl()));
            }
        } finally {
            System.clearProperty(ENDPOINT_PROPERTY);
        }
    }

    /** Sends no request. */
    @ParameterizedTest
    @CsvSource({
        "BACKUP_AWS_ENDPOINT_URL_S3, http://127.0.0.1:2, http://127.0.0.1:2",
        "BACKUP_AWS_REGION, eu-west-1, https://s3.eu-west-1.amazonaws.com",
        "BACKUP_AWS_USE_FIPS_ENDPOINT, true, https://s3-fips.us-east-1.amazonaws.com"
    })
    void backupVariablesNeverSelectTheEndpointOfTheStore(String name, String value, URI expectedEndpoint) {
        Map<String, String> variables = S3Connection.selectBackupVariables(
                Map.of("BACKUP_AWS_ACCESS_KEY_ID", "key", "BACKUP_AWS_SECRET_ACCESS_KEY", "secret", name, value));
        System.setProperty(ENDPOINT_PROPERTY, "http://127.0.0.1:1");
        try (S3Connection connection = new S3Connection(variables, S3ObjectStore.IDLE_TIMEOUT)) {
            assertThat(connection.findEndpoint()).contains(expectedEndpoint);
        } finally {
            System.clearProperty(ENDPOINT_PROPERTY);
        }
    }

    @Test
    void backupVariablesNeverSelectTheContainerCredentialsOfTheStore() {
        assertThatThrownBy(() -> S3Connection.selectBackupVariables(Map.of(
                        "AWS_CONTAINER_CREDENTIALS_FULL_URI", "http://127.0.0.1:1/store",
                        "BACKUP_AWS_CONTAINER_CREDENTIALS_FULL_URI", "http://127.0.0.1:1/backup")))
                .hasMessageContaining("BACKUP_AWS_CONTAINER_* must equal AWS_CONTAINER_*");
    }
}
