package io.tidemark.server.identity;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.Writers;
import io.tidemark.api.proto.Writers.Evidence;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdoptionPolicyTest {
    /** The disk has writer 1. A member with writer 0 has an empty disk. */
    @ParameterizedTest
    @CsvSource({
        "NONE,         1, NONE,         2, RECORD_COUNT, REFUSE",
        "NONE,         1, NONE,         1, NONE,         REFUSE",
        "NONE,         1, NONE,         0, PENDING,      WAIT",
        "NONE,         0, CLUSTER_ID,   0, CLUSTER_ID,   REFUSE",
        "NONE,         1, CLUSTER_ID,   0, PENDING,      ADOPT",
        "NONE,         1, RECORD_COUNT, 1, RECORD_COUNT, ADOPT",
        "RECORD_COUNT, 1, RECORD_COUNT, 2, CLUSTER_ID,   REFUSE",
        "RECORD_COUNT, 1, RECORD_COUNT, 2, RECORD_COUNT, WAIT",
        "RECORD_COUNT, 1, RECORD_COUNT, 2, PENDING,      WAIT",
        "RECORD_COUNT, 1, RECORD_COUNT, 2, NONE,         ADOPT",
        "RECORD_COUNT, 2, NONE,         2, NONE,         WAIT",
        "RECORD_COUNT, 0, CLUSTER_ID,   0, CLUSTER_ID,   ADOPT",
        "CUTS,         1, PENDING,      0, PENDING,      WAIT",
        "CUTS,         1, NONE,         0, CLUSTER_ID,   ADOPT",
        "CUTS,         1, CUTS,         2, RECORD_COUNT, ADOPT",
        "CUTS,         1, CUTS,         2, CUTS,         WAIT",
        "CUTS,         1, CUTS,         2, CLUSTER_ID,   WAIT",
        "CUTS,         2, NONE,         2, NONE,         WAIT"
    })
    void decidesByEvidenceAndNotByMajority(
            Evidence ownEvidence,
            long firstWriterId,
            Evidence firstEvidence,
            long secondWriterId,
            Evidence secondEvidence,
            AdoptionPolicy.Decision expected) {
        AdoptionPolicy policy = new AdoptionPolicy(ownEvidence);
        policy.addReply(Set.of(1L), createReply(firstWriterId, firstEvidence));
        policy.addReply(Set.of(1L), createReply(secondWriterId, secondEvidence));

        assertThat(policy.makeDecision()).isEqualTo(expected);
    }

    private static Writers createReply(long writerId, Evidence evidence) {
        return Writers.newBuilder()
                .addAllWriterIds(writerId == 0 ? Set.of() : Set.of(writerId))
                .setEvidence(evidence)
                .build();
    }
}
