package io.tidemark.query.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.BatchRequest;
import io.tidemark.api.proto.BatchResponse;
import io.tidemark.api.proto.ExchangeRequest;
import io.tidemark.api.proto.ExchangeResponse;
import io.tidemark.api.proto.ReaderResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InboundStreamTest {
    private static final int BACKLOG_COUNT = 100;

    private final List<ExchangeResponse> messages = new ArrayList<>();
    private final List<InboundBatch> batches = new ArrayList<>();
    private int allowedMessageCount;

    private final InboundStream.Output output = new InboundStream.Output() {
        @Override
        public boolean isReady() {
            return messages.size() < allowedMessageCount;
        }

        @Override
        public void sendMessage(ExchangeResponse message) {
            messages.add(message);
        }

        @Override
        public void close() {}
    };

    private final InboundStream stream = new InboundStream(output) {
        @Override
        protected void acceptBatches(List<InboundBatch> accepted, ExchangeRequest message) {
            batches.addAll(accepted);
        }

        @Override
        protected void fillMessage(ExchangeResponse.Builder message) {}
    };

    @Test
    void resultDoesNotWaitBehindTheBacklogOfAnotherCollection() {
        InboundBatch gets = receiveBatch(1, BACKLOG_COUNT);
        InboundBatch search = receiveBatch(2, 1);
        ReaderResponse large = ReaderResponse.newBuilder()
                .setCandidates(ByteString.copyFrom(new byte[240_000]))
                .build();
        IntStream.range(0, BACKLOG_COUNT).forEach(index -> gets.addResult(index, large));
        search.addResult(0, ReaderResponse.getDefaultInstance());

        allowedMessageCount = 1;
        stream.flushMessages();

        assertThat(messages.getFirst().getSerializedSize()).isLessThan(2 << 20);
        assertThat(listQueryIndexes(search)).containsExactly(0);
        assertThat(gets.isCongested()).isTrue();
        assertThat(search.isCongested()).isFalse();

        allowedMessageCount = Integer.MAX_VALUE;
        stream.flushMessages();

        assertThat(listQueryIndexes(gets))
                .isEqualTo(IntStream.range(0, BACKLOG_COUNT).boxed().toList());
    }

    private InboundBatch receiveBatch(long collectionId, int queryCount) {
        BatchRequest.Builder batch = BatchRequest.newBuilder()
                .setBatchId(collectionId)
                .setCollectionId(collectionId)
                .setQueryCount(queryCount);
        stream.receiveMessage(ExchangeRequest.newBuilder().addBatches(batch).build(), 0);
        return batches.getLast();
    }

    private List<Integer> listQueryIndexes(InboundBatch batch) {
        return messages.stream()
                .flatMap(message -> message.getResponsesList().stream())
                .filter(response -> response.getBatchId() == batch.getBatchId())
                .map(BatchResponse::getQueryIndexesList)
                .flatMap(List::stream)
                .toList();
    }
}
