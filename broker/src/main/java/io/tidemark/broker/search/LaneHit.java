package io.tidemark.broker.search;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.SearchAfter;
import io.tidemark.api.proto.Sort;
import java.util.Comparator;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** A hit as a reader returns it. {@code sortValue} is empty without a sort, or if the document has no such integer. */
record LaneHit(ByteString id, float score, long commitTs, OptionalLong sortValue) implements Scored {
    static LaneHit fromHits(Hits hits, int index) {
        return new LaneHit(
                hits.getIds(index),
                hits.getScores(index),
                hits.getCommitTimestamps(index),
                index < hits.getSortValuesCount() ? OptionalLong.of(hits.getSortValues(index)) : OptionalLong.empty());
    }

    /** Returns the order in which readers rank for {@code sort}. */
    static Comparator<LaneHit> getOrder(@Nullable Sort sort) {
        if (sort == null) {
            return Scored::compareRanks;
        }
        Comparator<LaneHit> byValue =
                Comparator.comparingLong(hit -> hit.sortValue().orElse(0));
        return Comparator.comparing((LaneHit hit) -> hit.sortValue().isEmpty())
                .thenComparing(sort.getIsAscending() ? byValue : byValue.reversed())
                .thenComparing(LaneHit::id, ByteString.unsignedLexicographicalComparator());
    }

    SearchAfter toSearchAfter() {
        SearchAfter.Builder after = SearchAfter.newBuilder().setScore(score).setId(id);
        sortValue.ifPresent(after::setSortValue);
        return after.build();
    }
}
