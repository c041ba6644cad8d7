package io.tidemark.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpRequest.BodyPublishers;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ListenerTest extends BrokerFixture {
    @Test
    void refusesRequestsOfOtherOriginsThatNeedNoPreflight() {
        sendRequest(createRequest(TICKETS + "/write")
                        .header("Origin", "http://127.0.0.1:1")
                        .header("Content-Type", "text/plain")
                        .POST(BodyPublishers.ofString("{}")))
                .requireError(403, "forbidden");
        for (String path : List.of(TICKETS + "/changes", "/v1/status", "/metrics")) {
            for (String site : List.of("cross-site", "same-site")) {
                sendRequest(createRequest(path).header("Sec-Fetch-Site", site)).requireError(403, "forbidden");
            }
        }
        for (String site : List.of("same-origin", "none")) {
            sendRequest(createRequest("/v1/pins").header("Sec-Fetch-Site", site))
                    .requireSuccess();
        }
    }

    @Test
    void aDrainingBrokerServesButIsNotReady() {
        broker.drainClients();
        sendRequest("GET", "/readyz", null).requireError(503, "unavailable");
        Response response = sendSearch(Map.of());
        response.requireSuccess();
        assertThat(response.raw().headers().allValues("Connection")).containsExactly("close");
        Response batch = sendRequest(createRequest("/v1/batch")
                .expectContinue(true)
                .POST(BodyPublishers.ofString("{\"path\":\"" + TICKETS + "/write\"}\n{\"deletes\":[\"a\"]}\n")));
        assertThat(batch.raw().body()).contains("commit_ts");
        for (Response announcement : List.of(response, batch)) {
            assertThat(announcement.raw().headers().allValues("Tidemark-Stopping"))
                    .containsExactly("true");
        }
    }
}
