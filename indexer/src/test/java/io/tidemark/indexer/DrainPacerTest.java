package io.tidemark.indexer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.log.LogClient.LogConsumer;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Operation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class DrainPacerTest {
    private static final long BACKLOG_TS = 10;
    private static final List<Mutation> HALF_BACKLOG = Collections.nCopies(
            DrainPacer.MIN_BACKLOG_MUTATION_COUNT / 2, new Mutation(1, 1, Operation.getDefaultInstance()));

    private final List<Long> appliedTimestamps = new ArrayList<>();
    private final DrainPacer pacer = new DrainPacer();
    private final LogConsumer consumer = pacer.paceConsumer(
            new LogConsumer() {
                @Override
                public void applyMutations(List<Mutation> mutations, long throughTs) {
                    appliedTimestamps.add(throughTs);
                }

                @Override
                public void handleFailure(TidemarkException failure) {
                    throw failure;
                }
            },
            BACKLOG_TS);

    @Test
    void largeBacklogStartsADrain() {
        consumer.applyMutations(HALF_BACKLOG, BACKLOG_TS - 1);
        assertThat(pacer.isDraining()).isFalse();
        consumer.applyMutations(HALF_BACKLOG, BACKLOG_TS);

        assertThat(pacer.isDraining()).isTrue();
        assertThat(appliedTimestamps).containsExactly(BACKLOG_TS - 1, BACKLOG_TS);
    }

    @Test
    void bulkLoadAfterTheSubscriptionStartsNoDrain() {
        for (int i = 1; i <= 4; i++) {
            consumer.applyMutations(HALF_BACKLOG, BACKLOG_TS + i);
        }

        assertThat(pacer.isDraining()).isFalse();
    }
}
