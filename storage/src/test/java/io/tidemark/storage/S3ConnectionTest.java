package io.tidemark.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import org.junit.jupiter.api.Test;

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
}
