package io.tidemark.broker.search;

import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.Lane;
import io.tidemark.broker.search.RankedHit.LaneRank;
import io.tidemark.query.merge.LaneHit;
import io.tidemark.query.merge.Scored;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reciprocal rank fusion of the two lanes. */
final class RankFusion {
    private static final double RANK_CONSTANT = 60;
    private static final long DIGEST_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private RankFusion() {}

    static List<RankedHit> fuseRankings(List<LaneHit> keywordHits, List<LaneHit> vectorHits, LaneWeights weights) {
        List<RankedHit> fused = new ArrayList<>(keywordHits.size() + vectorHits.size());
        Map<ByteString, Integer> keywordRanks = HashMap.newHashMap(keywordHits.size());
        for (LaneHit hit : keywordHits) {
            int rank = fused.size() + 1;
            keywordRanks.put(hit.id(), rank);
            fused.add(RankedHit.fromLane(Lane.KEYWORD, hit, rank, (float) computeScore(weights.keyword(), rank)));
        }
        for (int rank = 1; rank <= vectorHits.size(); rank++) {
            LaneHit hit = vectorHits.get(rank - 1);
            Integer keywordRank = keywordRanks.get(hit.id());
            if (keywordRank == null) {
                fused.add(RankedHit.fromLane(Lane.VECTOR, hit, rank, (float) computeScore(weights.vector(), rank)));
                continue;
            }
            RankedHit keywordHit = fused.get(keywordRank - 1);
            if (keywordHit.commitTs() != hit.commitTs()) {
                throw new TidemarkException(
                        ErrorCode.UNAVAILABLE,
                        "The lanes disagree on document '" + hit.id().toStringUtf8() + "': commit_ts "
                                + keywordHit.commitTs() + " and " + hit.commitTs() + "; retry");
            }
            float score = (float) (computeScore(weights.keyword(), keywordRank) + computeScore(weights.vector(), rank));
            fused.set(
                    keywordRank - 1,
                    new RankedHit(
                            hit.id(), hit.commitTs(), score, keywordHit.keyword(), new LaneRank(rank, hit.score())));
        }
        fused.removeIf(hit -> !weights.hasWeightedLane(hit));
        fused.sort(Scored::compareRanks);
        return fused;
    }

    /** Identifies a fused list, so that a later page can detect that replicas ranked differently. */
    static long computeDigest(List<RankedHit> fused) {
        long digest = fused.size();
        for (RankedHit hit : fused) {
            digest = (digest + hit.id().hashCode()) * DIGEST_MULTIPLIER;
            digest = (digest + hit.commitTs()) * DIGEST_MULTIPLIER;
        }
        return digest;
    }

    private static double computeScore(double weight, int rank) {
        return weight / (RANK_CONSTANT + rank);
    }
}
