package io.tidemark.log;

import io.tidemark.api.proto.AttributeGrowth;
import io.tidemark.log.proto.Batch;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The attribute growths of a shard's entries, which only the cut that covers them needs. Not thread-safe. */
final class UnsequencedGrowths {
    private final NavigableMap<Long, List<AttributeGrowth>> growthsByIndex = new TreeMap<>();

    void addBatch(long index, long firstSequence, Batch batch) {
        List<AttributeGrowth> growths = batch.getListsAttributeGrowths() || batch.getRecordCount() == 0
                ? batch.getAttributeGrowthsList()
                : List.of(AttributeGrowth.getDefaultInstance());
        if (!growths.isEmpty()) {
            growthsByIndex.put(
                    index,
                    growths.stream()
                            .map(growth -> growth.toBuilder()
                                    .setPosition(firstSequence + growth.getPosition())
                                    .build())
                            .toList());
        }
    }

    List<AttributeGrowth> listGrowths(long afterIndex, long throughIndex) {
        return growthsByIndex.subMap(afterIndex, false, throughIndex, true).values().stream()
                .flatMap(List::stream)
                .toList();
    }

    void discardGrowths(long throughIndex) {
        growthsByIndex.headMap(throughIndex, true).clear();
    }
}
