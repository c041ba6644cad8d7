package io.tidemark.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testsupport.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** The requests are those of the commands of release 0.5.0, byte for byte. */
class LegacyCommandsTest extends BrokerFixture {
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
