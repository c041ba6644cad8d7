package io.tidemark.broker.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.tidemark.api.TextFields;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.Statistics;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.broker.admission.MemoryBudget;
import io.tidemark.broker.query.HighlightOptions;
import io.tidemark.broker.query.ParsedQuery;
import io.tidemark.broker.query.QuerySyntax;
import io.tidemark.broker.snapshot.SnapshotRequest;
import io.tidemark.query.Deadline;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HitAnnotatorTest {
    private static final int TIMEOUT_MS = 600_000;

    /** The analysis allocates many times the text's size, so a thread that allocates less did not run it. */
    @Test
    void doesNotAnalyzeALongTextOnTheRequestThread() {
        ByteString text = ByteString.copyFromUtf8("refund " + "\uFDFA".repeat(100_000));
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        assertThat(annotateText(text).snippets()).hasSize(1);

        long startBytes = threads.getCurrentThreadAllocatedBytes();
        assertThat(annotateText(text).snippets()).hasSize(1);

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(text.size());
    }

    @Test
    void largestPageIsHighlightedOrRefusedAtItsTimeout() {
        int[] characters = new Random(1).ints(349_000, 0x4E00, 0x9FA6).toArray();
        ByteString text = ByteString.copyFromUtf8("refund " + new String(characters, 0, characters.length));

        assertThatThrownBy(() -> annotatePage(text, 63, 10))
                .hasMessageContaining("did not finish within timeout_ms 10");
        assertThat(annotatePage(text, 63, TIMEOUT_MS))
                .hasSize(63)
                .allMatch(annotation -> annotation.snippets().size() == 1);
    }

    private static HitAnnotation annotateText(ByteString text) {
        return annotatePage(text, 1, TIMEOUT_MS).getFirst();
    }

    private static List<HitAnnotation> annotatePage(ByteString text, int hitCount, int timeoutMs) {
        SearchRequest request = new SearchRequest(
                ParsedQuery.deferParsing(ByteString.copyFromUtf8("refund"), QuerySyntax.PLAIN)
                        .applyAnalyzer(AnalyzerKind.MULTILINGUAL),
                QuerySyntax.PLAIN,
                List.of(),
                TextFields.ALL_FIELDS,
                ByteString.EMPTY,
                SearchMode.KEYWORD,
                null,
                null,
                Reranking.NONE,
                LaneWeights.EQUAL,
                1,
                1,
                false,
                new ResponseOptions(FieldSelection.ALL, Aggregation.NONE, new HighlightOptions(3, 160), false),
                SnapshotRequest.createFresh(0),
                timeoutMs,
                OptionalLong.empty(),
                null);
        try (MemoryBudget.Reservation memory = new MemoryBudget(1 << 30, Duration.ZERO).openReservation()) {
            return HitAnnotator.annotateHits(
                    "tickets",
                    request,
                    Statistics.getDefaultInstance(),
                    Collections.nCopies(hitCount, new RankedHit(ByteString.EMPTY, 1, 1, null, null)),
                    Collections.nCopies(
                            hitCount, StoredDocument.newBuilder().setText(text).build()),
                    Deadline.startNow(timeoutMs),
                    memory);
        }
    }
}
