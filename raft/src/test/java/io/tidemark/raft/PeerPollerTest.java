package io.tidemark.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import org.junit.jupiter.api.Test;

class PeerPollerTest {
    @Test
    void advisesAnExclusionOnlyIfThePeerDoesNotReply() {
        assertThat(describeFailure("io exception")).contains("exclude-member");
        assertThat(describeFailure("Cluster ids differ: the server has a, and the caller b"))
                .contains("--data-directory")
                .doesNotContain("exclude-member");
    }

    private static String describeFailure(String description) {
        return PeerPoller.describeFailure(
                Status.UNAVAILABLE.withDescription(description).asRuntimeException());
    }
}
