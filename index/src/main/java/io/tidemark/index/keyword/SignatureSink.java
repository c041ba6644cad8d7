package io.tidemark.index.keyword;

import com.google.common.primitives.ImmutableIntArray;
import io.tidemark.api.proto.Candidates;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.ScoreFloor;
import io.tidemark.index.spi.Rows;
import io.tidemark.index.spi.TopHits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps every row that reaches a floor, for a root to rescore. A row's <i>signature</i> is its length and its query terms'
 * frequencies. Rows with one signature tie under any statistics, so only their lowest ids are kept. The floor rises if far more
 * rows reach it than can rank.
 */
final class SignatureSink implements ScoredRowSink {
    /** Bounds the signatures within the margin below the last needed score. */
    private static final int MAX_GROUPS_PER_DEPTH = 8;

    private final Bm25 bm25;
    private final int groupRowLimit;
    private final float margin;
    private final Map<ImmutableIntArray, Group> groups = new HashMap<>();
    private float floor;
    private int unprunedRowCount;

    // Copies of one text are usually offered in a run.
    private @Nullable Block lastBlock;
    private int lastVectorKey;
    private @Nullable Group lastGroup;

    private final class Group {
        final ImmutableIntArray signature;
        final float score;
        final TopHits lowestIds = new TopHits(groupRowLimit, null);
        int offeredRowCount;

        /** The later rows of this segment have higher ids. */
        @Nullable
        Rows rejectedRows;

        int rejectedRow;

        Group(ImmutableIntArray signature, float score) {
            this.signature = signature;
            this.score = score;
        }
    }

    /** @param groupRowLimit the most hits that the searched partitions are likely to have in the collection's top hits */
    SignatureSink(Bm25 bm25, ScoreFloor floor, int groupRowLimit) {
        this.bm25 = bm25;
        this.floor = floor.getScore();
        this.margin = floor.getMargin();
        this.groupRowLimit = groupRowLimit;
    }

    /** Well beyond the probe's rank, so that a good floor is seldom raised. */
    @Override
    public int getDepth() {
        return 2 * groupRowLimit + 8;
    }

    @Override
    public float getMinimumScore() {
        return floor;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean isRejected(Block block, int row, float score) {
        return lastGroup != null
                && block == lastBlock
                && block.getTermVectorKey(row) == lastVectorKey
                && isRejected(lastGroup, block, row);
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean isRejected(Group group, Block block, int row) {
        return block.rows == group.rejectedRows && block.toSourceRow(row) > group.rejectedRow;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public void offerRow(QueryBlock queryBlock, int row, float score) {
        if (score < floor) {
            return;
        }
        Block block = queryBlock.terms().block;
        Group group = lastGroup;
        if (group == null || block != lastBlock || block.getTermVectorKey(row) != lastVectorKey) {
            group = groups.computeIfAbsent(
                    bm25.readSignature(queryBlock.terms(), row), signature -> new Group(signature, score));
            lastGroup = group;
            lastBlock = block;
            lastVectorKey = block.getTermVectorKey(row);
        }
        if (!isRejected(group, block, row)
                && !group.lowestIds.offerHit(score, block.rows, block.toSourceRow(row))
                && block instanceof SegmentBlock) {
            group.rejectedRows = block.rows;
            group.rejectedRow = block.toSourceRow(row);
        }
        if (++group.offeredRowCount <= getDepth() && ++unprunedRowCount >= getDepth()) {
            pruneGroups();
        }
    }

    @Override
    public boolean isOutranked(SegmentBlock block, float maxScore) {
        return maxScore < floor;
    }

    /** @param scanThreshold the scan may have skipped rows with a lower score */
    Candidates toCandidates(float scanThreshold) {
        floor = Math.max(floor, scanThreshold);
        pruneGroups();
        Candidates.Builder candidates = Candidates.newBuilder().addFloors(floor);
        for (Group group : groups.values()) {
            Hits hits = group.lowestIds.toHits();
            group.signature.forEach(candidates::addSignatures);
            candidates.addIdCounts(hits.getIdsCount()).addTruncations(group.offeredRowCount > groupRowLimit);
            for (int i = 0; i < hits.getIdsCount(); i++) {
                candidates.addIds(hits.getIds(i)).addCommitTimestamps(hits.getCommitTimestamps(i));
            }
        }
        return candidates.build();
    }

    private void pruneGroups() {
        unprunedRowCount = 0;
        List<Group> ranked = new ArrayList<>(groups.values());
        ranked.sort((left, right) -> Float.compare(right.score, left.score));
        long rowCount = 0;
        for (Group group : ranked) {
            rowCount += group.offeredRowCount;
            if (rowCount >= getDepth()) {
                floor = Math.max(floor, (1 - margin) * group.score);
                break;
            }
        }
        int maxGroupCount = MAX_GROUPS_PER_DEPTH * getDepth();
        if (ranked.size() > maxGroupCount) {
            floor = Math.max(floor, Math.nextUp(ranked.get(maxGroupCount).score));
        }
        groups.values().removeIf(group -> group.score < floor);
    }
}
