package io.tidemark.broker.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.broker.admission.MemoryBudget;
import io.tidemark.broker.admission.MemoryBudget.Reservation;
import io.tidemark.broker.api.search.ReadParser;
import io.tidemark.broker.api.write.WriteParser;
import io.tidemark.query.Deadline;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RerankedListTest {
    private static final int VALUE_COUNT = 10_000;

    /** A value's message and its entry in a tree. */
    private static final long MIN_VALUE_BYTES = 64;

    private final CollapsedHits collapsed = new CollapsedHits("tags");
    private final List<StoredDocument> documents = List.of(createDocument(0), createDocument(VALUE_COUNT));

    @Test
    void collapseReservesTheValuesOfItsHits() {
        try (Reservation memory = new MemoryBudget(64 << 20, Duration.ZERO).openReservation()) {
            createList(Deadline.startNow(600_000), memory).fillList(collapsed, documents, this::offerHit);

            assertThat(collapsed.getHits()).hasSize(2);
            assertThat(memory.getTotalBytes()).isGreaterThan(2 * VALUE_COUNT * MIN_VALUE_BYTES);
        }
    }

    @Test
    void collapseBeyondTheMemoryIsRefused() {
        try (Reservation memory = new MemoryBudget(256 << 10, Duration.ZERO).openReservation()) {
            RerankedList list = createList(Deadline.startNow(600_000), memory);

            assertThatThrownBy(() -> list.fillList(collapsed, documents, this::offerHit))
                    .hasMessageContaining("of this broker's heap");
        }
    }

    @Test
    void noDocumentIsReadAfterTheDeadline() {
        Deadline deadline = Deadline.startNow(300);
        AtomicInteger visitCount = new AtomicInteger();
        RerankedList list = createList(deadline, new MemoryBudget(64 << 20, Duration.ZERO).openReservation());

        assertThatThrownBy(() -> list.fillList(collapsed, documents, _ -> {
                    visitCount.incrementAndGet();
                    while (deadline.getRemainingNanos() > 0) {
                        LockSupport.parkNanos(deadline.getRemainingNanos());
                    }
                }))
                .hasMessageContaining("'boosts' or 'collapse' did not finish within timeout_ms 300");
        assertThat(visitCount).hasValueLessThan(documents.size());
    }

    private void offerHit(int index) {
        collapsed.offerHit(
                new RankedHit(ByteString.copyFromUtf8("t-" + index), 1, 1, null, null), documents.get(index));
    }

    @SuppressWarnings("NullAway") // The list sends no query, and its read is never closed.
    private static RerankedList createList(Deadline deadline, Reservation memory) {
        SnapshotRead read = new SnapshotRead(
                new SnapshotRead.Context(null, null, null, null, new LargeResponsePermits(1)),
                Collection.newBuilder().setName("reranked").build(),
                new BitSet(),
                1,
                /* isSnapshotExact= */ false,
                _ -> {},
                deadline,
                null);
        SearchRequest request = ReadParser.parseSearch("{\"query\": \"a\", \"collapse\": \"tags\"}".getBytes(UTF_8));
        return new RerankedList(read, request, Cursor.createStart(read, 0, 0, 0, 0), memory);
    }

    private static StoredDocument createDocument(int firstValue) {
        String write = IntStream.range(firstValue, firstValue + VALUE_COUNT)
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(
                        ",", "{\"upserts\":[{\"id\":\"a\",\"text\":\"\",\"attributes\":{\"tags\":[", "]}}]}"));
        return StoredDocument.newBuilder()
                .setAttributes(WriteParser.parseWrite(write.getBytes(UTF_8))
                        .operations()
                        .getFirst()
                        .getAttributes())
                .build();
    }
}
