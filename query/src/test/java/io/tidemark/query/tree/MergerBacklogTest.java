package io.tidemark.query.tree;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.ExchangeRequest;
import io.tidemark.api.proto.ExchangeResponse;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.query.batch.QueryBatch;
import io.tidemark.query.stream.InboundStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class MergerBacklogTest {
    private static final int QUERY_COUNT = 100;

    @Test
    void mergerBoundsTheResultsThatARootHasNotRead() {
        SimulatedCluster cluster = new SimulatedCluster(1);
        ByteString candidates = ByteString.copyFrom(new byte[1 << 20]);
        cluster.listReaders().forEach(reader -> reader.candidates = candidates);
        SimulatedBroker merger = cluster.listBrokers().getFirst();
        BlockedOutput output = new BlockedOutput();
        InboundStream stream = merger.acceptStream("root", output);
        QueryBatch batch = QueryBatch.encodeQueries(
                new BatchScope(Lane.KEYWORD, 1, merger.selectSnapshot(), BitSet.valueOf(new long[] {1})),
                Collections.nCopies(QUERY_COUNT, ReaderRequest.getDefaultInstance()));

        stream.receiveMessage(
                ExchangeRequest.newBuilder()
                        .addBatches(batch.toRequest(1, 1_000))
                        .build(),
                merger.readNanos());
        cluster.clock.advanceTime(500);
        output.isReady = true;
        stream.flushMessages();

        assertThat(output.results.size()).isEqualTo(QUERY_COUNT);
        assertThat(output.results.stream().map(result -> result.getFailure().getCode()))
                .containsOnly("", "overloaded");
        assertThat(output.results.stream()
                        .mapToInt(ReaderResponse::getSerializedSize)
                        .sum())
                .isLessThan(18 << 20);
    }

    private static final class BlockedOutput implements InboundStream.Output {
        final List<ReaderResponse> results = new ArrayList<>();
        boolean isReady;

        @Override
        public boolean isReady() {
            return isReady;
        }

        @Override
        public void sendMessage(ExchangeResponse message) {
            message.getResponsesList().forEach(response -> results.addAll(response.getResultsList()));
        }

        @Override
        public void close() {}
    }
}
