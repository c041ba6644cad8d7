package io.tidemark.broker.search;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Lane;
import io.tidemark.query.merge.LaneHit;
import io.tidemark.query.merge.Scored;
import org.jspecify.annotations.Nullable;

/** A hit of the final ranking. A lane that did not rank it is null. */
public record RankedHit(
        ByteString id,
        long commitTs,
        float score,
        @Nullable LaneRank keyword,
        @Nullable LaneRank vector) implements Scored {

    static RankedHit fromLane(Lane lane, LaneHit hit, long rank, float score) {
        LaneRank laneRank = new LaneRank(rank, hit.score());
        return new RankedHit(
                hit.id(),
                hit.commitTs(),
                score,
                lane == Lane.KEYWORD ? laneRank : null,
                lane == Lane.VECTOR ? laneRank : null);
    }

    public record LaneRank(long rank, float score) {}
}
