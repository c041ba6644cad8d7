package io.tidemark.controller.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Cut;
import io.tidemark.api.proto.ShardRange;
import io.tidemark.api.proto.ShardReport;
import io.tidemark.controller.proto.StateSnapshot;
import io.tidemark.controller.proto.ViewUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class CollectionWriteRangesTest {
    private static final int COLLECTION_COUNT = 10;

    @Test
    void skipsNoRecordWithOverlappingIncompleteOrLegacyInput() {
        Random random = new Random(1);
        ViewUpdate.Builder view = ViewUpdate.newBuilder();
        for (int id = 1; id <= COLLECTION_COUNT; id++) {
            view.addCollections(Collection.newBuilder().setId(id));
        }
        CollectionWriteRanges ranges = new CollectionWriteRanges(
                StateSnapshot.newBuilder().setView(view).build());
        // The collection of each entry, which has one record.
        List<Long> log = new ArrayList<>();
        NavigableMap<Long, Long> collectionsByTs = new TreeMap<>();
        long ts = 0;
        int skipCount = 0;
        for (int step = 0; step < 5_000; step++) {
            int firstSequence = log.size();
            ts += 1 + random.nextInt(20);
            ShardRange.Builder range = ShardRange.newBuilder()
                    .setAfterIndex(firstSequence - 1)
                    .setFirstSequence(firstSequence)
                    .setFirstCommitTs(ts)
                    .setRecordCount(1 + random.nextInt(3));
            while (log.size() < firstSequence + range.getRecordCount()) {
                log.add(random.nextLong(1, COLLECTION_COUNT + 1));
                collectionsByTs.put(ts++, log.getLast());
            }
            int firstIndex =
                    random.nextInt(50) == 0 ? firstSequence + 1 : Math.max(0, firstSequence - random.nextInt(4));
            ShardReport.Builder report = ShardReport.newBuilder().setAfterIndex(firstIndex - 1);
            for (int index = firstIndex; index < log.size(); index++) {
                report.putNextSequenceByCollection(log.get(index), index + 1L);
            }
            if (random.nextInt(50) == 0) {
                report.clearNextSequenceByCollection();
            }
            view.setCut(Cut.newBuilder().setTs(ts).addRanges(range));
            ranges.recordCut(view.getCut(), List.of(report.build()), ViewUpdate.newBuilder(), ts - 150);
            StateSnapshot.Builder snapshot = StateSnapshot.newBuilder().setView(view);
            if (random.nextInt(50) > 0) {
                ranges.writeSnapshot(snapshot);
            }
            ranges = new CollectionWriteRanges(snapshot.build());

            for (long id = 1; id <= COLLECTION_COUNT; id++) {
                long afterTs = Math.max(0, ts - random.nextInt(200));
                long throughTs = ranges.findIdleThroughTs(id, afterTs, ts);
                assertThat(collectionsByTs.subMap(afterTs, false, throughTs, true))
                        .doesNotContainValue(id);
                skipCount += throughTs > afterTs ? 1 : 0;
            }
        }
        assertThat(skipCount).isGreaterThan(10_000);
    }
}
