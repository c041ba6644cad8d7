package io.tidemark.reader.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.query.Deadline;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.reader.rpc.Call;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class CallSplitterTest {
    private static final BatchScope SCOPE = new BatchScope(Lane.VECTOR, 1, 1, BitSet.valueOf(new long[] {0xFF}));

    @Test
    void splitsASearchOfMillionsOfRowsAndMergesItsParts() {
        CallSplitter splitter = new CallSplitter(8);
        List<ReaderResponse> responses = new ArrayList<>();
        Call call = new Call(SCOPE, ReaderRequest.getDefaultInstance(), new Deadline(0, 1000), responses::add);
        splitter.recordSize(SCOPE, 1_000_000);
        assertThat(splitter.splitCalls(List.of(call))).containsExactly(call);

        splitter.recordSize(SCOPE, 8 * 600_000);
        List<Call> parts = splitter.splitCalls(List.of(call));
        assertThat(parts)
                .extracting(part -> part.getScope().partitions().toString())
                .containsExactly("{0, 1}", "{2, 3}", "{4, 5}", "{6, 7}");
        for (Call part : parts) {
            assertThat(responses).isEmpty();
            int partition = part.getScope().partitions().nextSetBit(0);
            part.complete(ReaderResponse.newBuilder()
                    .setHits(Hits.newBuilder()
                            .setLimit(3)
                            .addIds(ByteString.copyFromUtf8("t" + partition))
                            .addScores((float) partition)
                            .addCommitTimestamps(1))
                    .build());
        }
        assertThat(responses)
                .extracting(response -> response.getHits().getScoresList())
                .containsExactly(List.of(6f, 4f, 2f));
    }
}
