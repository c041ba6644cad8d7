package io.tidemark.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.VersionUnit;
import io.tidemark.testsupport.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** The requests are those of the commands of release 0.5.0, byte for byte. */
class LegacyCommandsTest extends BrokerFixture {
    private static final String PATH = "/v1/collections/articles";
    private static final String LEASE = "{\"upserts\":[],\"deletes\":[],\"timeout_ms\":10000}";

    @Test
    void importOfRelease050IsRefusedOnlyByACollectionOfMicroseconds() {
        controller.putCollection(controller.createCollection("articles", 1).toBuilder()
                .setVersionUnit(VersionUnit.MICROSECONDS)
                .build());

        assertThat(sendRequest("POST", PATH + "/write", LEASE).requireError(400, "invalid_request"))
                .contains("release 0.5.0");
        sendRequest("POST", TICKETS + "/write", LEASE).requireSuccess();
        sendRequest("POST", PATH + "/write", "{}").requireSuccess();
        long deadlineTs = log.getLatestTs() + 10_000_000;
        sendRequest("POST", PATH + "/write", LEASE.replace("}", ",\"commit_deadline_ts\":" + deadlineTs + "}"))
                .requireSuccess();
    }

    /** That release's client reads the delete as one with version 0 and no condition. */
    @Test
    @ExpectedFailure(bug = "previous_release_exports_empty_texts", message = "the feed for release 0.5.0")
    void feedOfRelease050GetsNoConditionThatItIgnores() {
        sendRequest("POST", TICKETS + "/write", "{\"deletes\": [{\"id\": \"a\", \"if_commit_ts\": 1}]}")
                .requireSuccess();

        assertThat(sendRequest("GET", TICKETS + "/changes?after_ts=0&limit=1000", null)
                        .raw()
                        .body())
                .as("the feed for release 0.5.0")
                .doesNotContain("\"if_commit_ts\":");
    }
}
