package io.tidemark.verifier.reference;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Document;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.WriteRequest;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DiscardedHistoryTest {
    @Test
    void snapshotsFromTheHorizonOnAreUnchanged() {
        ReferenceCollection complete = new ReferenceCollection();
        ReferenceCollection pruned = new ReferenceCollection();
        SplittableRandom random = new SplittableRandom(1);
        SearchRequest request = SearchRequest.of("refund 3");
        for (long commitTs = 1; commitTs <= 200; commitTs++) {
            String id = "t-" + random.nextInt(12);
            WriteRequest write = random.nextInt(4) == 0
                    ? new WriteRequest(List.of(), List.of(id))
                    : WriteRequest.ofUpserts(
                            List.of(new Document(id, "refund ".repeat(random.nextInt(3)) + random.nextInt(9))));
            complete.applyWrite(commitTs, write);
            pruned.applyWrite(commitTs, write);
            pruned.discardHistory(commitTs - 5);
            for (long snapshotTs = commitTs - 5; snapshotTs <= commitTs; snapshotTs++) {
                assertThat(pruned.search(request, snapshotTs).listHits(20))
                        .isEqualTo(complete.search(request, snapshotTs).listHits(20));
                assertThat(pruned.getDocument(id, snapshotTs)).isEqualTo(complete.getDocument(id, snapshotTs));
            }
        }
        assertThat(complete.countDocuments(50)).isPositive();
        assertThat(pruned.countDocuments(50)).isZero();
    }
}
