package io.tidemark.reader.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tidemark.api.proto.Demand;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.ReaderLoad;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.query.Deadline;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.query.merge.ResultMerger;
import io.tidemark.reader.rpc.Call;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** The load that a reader reports with each result, from which brokers derive their read limits. */
class ReaderLoadTest {
    private static final long MS = 1_000_000;

    private final long startNanos = System.nanoTime() - 1_000 * MS;
    private final FairCallQueue queue = new FairCallQueue(4, 64, 1 << 30);
    private final List<ReaderResponse> responses = new ArrayList<>();

    @Test
    void aResultHasItsWaitAndTheMeanDemandOfAllBrokers() {
        offerCall(1, 1);
        offerCall(1, 3);
        offerCall(2, 8);
        completeBatch(40 * MS);

        assertThat(responses).hasSize(2).extracting(ReaderResponse::getLoad).allSatisfy(load -> {
            assertThat(load.getQueueSeconds()).isCloseTo(0.04f, within(1e-6f));
            // The batch started 960 ms ago, and half of that time was the other call's.
            assertThat(load.getBatchSeconds()).isGreaterThanOrEqualTo(0.48f);
            assertThat(load.getDemand()).isEqualTo(createDemand(2, 4));
        });
    }

    @Test
    void mergedResultsHaveTheMeanOfTheirReadersInAnyGrouping() {
        for (int index = 0; index < 3; index++) {
            offerCall(index, index + 1);
            completeBatch(30L * index * MS);
        }
        ReaderLoad load = ResultMerger.mergeResults(
                        List.of(ResultMerger.mergeResults(responses.subList(0, 2)), responses.getLast()))
                .getLoad();

        assertThat(load.getReaderCount()).isEqualTo(3);
        assertThat(load.getQueueSeconds()).isCloseTo(0.03f, within(1e-6f));
        assertThat(load.getBatchSeconds()).isZero();
        assertThat(load.getDemand()).isEqualTo(createDemand(2, 1.5f));
    }

    private void offerCall(long collectionId, float factor) {
        BatchScope scope = new BatchScope(Lane.KEYWORD, collectionId, 1, BitSet.valueOf(new long[] {1}));
        ReaderRequest request = ReaderRequest.newBuilder()
                .setDemand(createDemand(factor, factor))
                .build();
        assertThat(queue.offerCall(
                        new Call(scope, request, new Deadline(startNanos, 30_000), responses::add), startNanos))
                .isTrue();
    }

    private void completeBatch(long waitNanos) {
        CallBatch batch = Objects.requireNonNull(queue.startBatch(startNanos + waitNanos));
        batch.calls.forEach(call -> call.complete(ReaderResponse.getDefaultInstance()));
        queue.finishBatch(batch, MS);
    }

    private static Demand createDemand(float classFactor, float sharedFactor) {
        return Demand.newBuilder()
                .setClassFactor(classFactor)
                .setSharedFactor(sharedFactor)
                .build();
    }
}
