package io.tidemark.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.cluster.Release;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LoadReleaseTest extends BrokerFixture {
    @Test
    void aWorkerOfAnotherReleaseStartsNoLoad() {
        Response earlier = sendRequest("POST", "/v1/admin/loads", Map.of("start", Map.of("collection", "loaded")));
        Response later =
                sendRequest("POST", "/v1/admin/loads", Map.of("protocol_version", Release.PROTOCOL_VERSION + 1));

        assertThat(earlier.requireError(400, "invalid_request")).contains(Release.VERSION, "0.6.0 or earlier");
        assertThat(later.requireError(400, "invalid_request")).contains(Release.VERSION, "a later one");
        assertThat(controller.commands).isEmpty();
    }
}
