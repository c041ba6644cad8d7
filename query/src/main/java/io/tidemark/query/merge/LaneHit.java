package io.tidemark.query.merge;

import com.google.protobuf.ByteString;
import io.tidemark.api.SortKey;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.SearchAfter;
import io.tidemark.api.proto.Sort;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** A hit as a reader returns it. Without a sort, {@code sortKey} is {@link SortKey#MISSING}. */
public record LaneHit(ByteString id, float score, long commitTs, SortKey sortKey) implements Scored {
    static LaneHit fromHits(Hits hits, int index) {
        return new LaneHit(
                hits.getIds(index),
                hits.getScores(index),
                hits.getCommitTimestamps(index),
                SortKey.fromHits(hits, index));
    }

    /** Returns the order in which readers rank for {@code sort}. */
    static Comparator<LaneHit> getOrder(@Nullable Sort sort) {
        if (sort == null) {
            return Scored::compareRanks;
        }
        return Comparator.comparing(LaneHit::sortKey, SortKey.getOrder(sort))
                .thenComparing(LaneHit::id, ByteString.unsignedLexicographicalComparator());
    }

    public SearchAfter toSearchAfter() {
        SearchAfter.Builder after = SearchAfter.newBuilder().setScore(score).setId(id);
        sortKey.copyTo(after);
        return after.build();
    }
}
