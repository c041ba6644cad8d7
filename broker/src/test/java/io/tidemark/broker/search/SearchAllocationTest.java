package io.tidemark.broker.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.tidemark.api.SortKey;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.broker.api.write.WriteParser;
import io.tidemark.broker.json.DocumentWriter;
import io.tidemark.broker.json.JsonBody;
import io.tidemark.query.merge.LaneHit;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SearchAllocationTest {
    @Test
    void fusionCreatesNoObjectForAHitOutsideThePage() {
        List<LaneHit> hits = IntStream.range(0, 200)
                .mapToObj(index -> new LaneHit(ByteString.copyFromUtf8("t-" + index), 1, 1, SortKey.MISSING))
                .toList();

        long allocatedBytes = measureAllocation(() -> {
            FusedRanking fused = new FusedRanking(hits.subList(0, 100), hits.subList(100, 200), LaneWeights.EQUAL);
            var _ = fused.computeDigest();
            var _ = List.copyOf(fused.subList(0, 10));
        });

        assertThat(allocatedBytes).isBetween(1L, 40L * hits.size());
    }

    @Test
    void anAttributeOfAResponseCostsOnlyItsNameAndItsBytes() {
        List<String> values = List.of("7", "true", "\"open\"", "[\"a\",\"b\"]");
        int attributeCount = 100;
        String write = IntStream.range(0, attributeCount)
                .mapToObj(index -> "\"a" + index + "\":" + values.get(index % values.size()))
                .collect(Collectors.joining(",", "{\"upserts\":[{\"id\":\"a\",\"text\":\"\",\"attributes\":{", "}}]}"));
        StoredDocument document = StoredDocument.newBuilder()
                .setAttributes(WriteParser.parseWrite(write.getBytes(UTF_8))
                        .operations()
                        .getFirst()
                        .getAttributes())
                .build();
        JsonBody body = json -> DocumentWriter.writeDocument(json, document, FieldSelection.ALL, "vector");

        assertThat(measureAllocation(() -> body.writeObject(OutputStream.nullOutputStream())))
                .isBetween(1L, 100L * attributeCount);
    }

    /** Returns the minimum of several runs, because the JVM also allocates on this thread when it links or compiles code. */
    private static long measureAllocation(Runnable task) {
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long minBytes = Long.MAX_VALUE;
        for (int run = 0; run < 5; run++) {
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            task.run();
            minBytes = Math.min(minBytes, threads.getCurrentThreadAllocatedBytes() - startBytes);
        }
        return minBytes;
    }
}
