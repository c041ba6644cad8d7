package io.tidemark.index.keyword.scan;

import com.google.common.primitives.ImmutableIntArray;
import io.tidemark.api.proto.Candidates;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.ScoreFloor;
import io.tidemark.index.keyword.block.Block;
import io.tidemark.index.spi.Rows;
import io.tidemark.index.spi.TopHits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps every row that reaches a floor, for a root to rescore. A row's <i>signature</i> is its length and its query terms'
 * frequencies. Rows with one signature tie under any statistics, so only their lowest ids are kept. The floor
 * rises if far more rows reach it than can rank.
 */
final class SignatureSink implements ScoredRowSink {
    /** Bounds the signatures within the margin below the last needed score. */
    private static final int MAX_GROUPS_PER_DEPTH = 8;

    private final int groupRowLimit;
    private final int depth;
    private final float margin;
    private final Map<ImmutableIntArray, Group> groups = new HashMap<>();
    private float floor;
    private int unprunedRowCount;

    /** The current row's signature, in the form of {@code Candidates.signatures}. */
    private final int[] signature;

    /** Copies of one text are usually offered in a run. */
    private @Nullable Group lastGroup;

    private final class Group {
        final int[] values;
        final float score;
        final Rows firstRows;
        final int firstSourceRow;

        /** Null while the group has one row, as most do. */
        @Nullable
        TopHits lowestIds;

        int offeredRowCount;

        /** The later source rows of this block have higher ids. */
        @Nullable
        Block rejectedBlock;

        int rejectedSourceRow;

        Group(int[] values, float score, Rows firstRows, int firstSourceRow) {
            this.firstRows = firstRows;
            this.firstSourceRow = firstSourceRow;
            this.values = values;
            this.score = score;
        }

        @SuppressWarnings("ReferenceEquality")
        boolean offerRow(Block block, int sourceRow) {
            if (++offeredRowCount == 1) {
                return true;
            }
            if (lowestIds == null) {
                lowestIds = new TopHits(groupRowLimit, null);
                lowestIds.addHit(score, firstRows, firstSourceRow);
            }
            if ((block != rejectedBlock || sourceRow < rejectedSourceRow)
                    && !lowestIds.offerHit(score, block.rows, sourceRow)
                    && block.hasSourceRowsInIdOrder()) {
                rejectedBlock = block;
                rejectedSourceRow = sourceRow;
            }
            return block != rejectedBlock || sourceRow < rejectedSourceRow;
        }

        void appendTo(Candidates.Builder candidates) {
            for (int value : values) {
                candidates.addSignatures(value);
            }
            candidates.addTruncations(offeredRowCount > groupRowLimit);
            if (lowestIds == null) {
                candidates
                        .addIdCounts(1)
                        .addIds(firstRows.getId(firstSourceRow))
                        .addCommitTimestamps(firstRows.getCommitTs(firstSourceRow));
                return;
            }
            Hits hits = lowestIds.toHits();
            candidates.addIdCounts(hits.getIdsCount());
            for (int i = 0; i < hits.getIdsCount(); i++) {
                candidates.addIds(hits.getIds(i)).addCommitTimestamps(hits.getCommitTimestamps(i));
            }
        }
    }

    /** @param groupRowLimit the most hits that the searched partitions are likely to have in the collection's top hits */
    SignatureSink(int termCount, ScoreFloor floor, int groupRowLimit) {
        this.floor = floor.getScore();
        this.groupRowLimit = groupRowLimit;
        // Well beyond the probe's rank, so that a good floor is seldom raised.
        depth = 2 * groupRowLimit + 8;
        margin = floor.getMargin();
        signature = new int[2 + 2 * termCount];
    }

    @Override
    public int getDepth() {
        return depth;
    }

    @Override
    public float getMinimumScore() {
        return floor;
    }

    @Override
    public boolean offerRow(QueryBlock block, ScoredRows rows, int index) {
        Group group = findGroup(
                rows.readSignature(index, signature), rows.scores[index], block.block.rows, rows.sourceRows[index]);
        boolean needsLaterRows = group.offerRow(block.block, rows.sourceRows[index]);
        if (group.offeredRowCount <= depth && ++unprunedRowCount >= depth) {
            pruneGroups();
        }
        return needsLaterRows;
    }

    private void raiseFloor(float score) {
        floor = Math.max(floor, score);
    }

    private Group findGroup(int size, float score, Rows rows, int sourceRow) {
        Group group = lastGroup;
        if (group == null || !Arrays.equals(signature, 0, size, group.values, 0, group.values.length)) {
            int[] values = Arrays.copyOf(signature, size);
            group = groups.computeIfAbsent(
                    ImmutableIntArray.copyOf(values), _ -> new Group(values, score, rows, sourceRow));
            lastGroup = group;
        }
        return group;
    }

    /** @param scanThreshold the scan may have skipped rows with a lower score */
    Candidates toCandidates(float scanThreshold) {
        raiseFloor(scanThreshold);
        pruneGroups();
        Candidates.Builder candidates = Candidates.newBuilder().addFloors(floor);
        for (Group group : groups.values()) {
            group.appendTo(candidates);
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
            if (rowCount >= depth) {
                raiseFloor((1 - margin) * group.score);
                break;
            }
        }
        int maxGroupCount = MAX_GROUPS_PER_DEPTH * depth;
        if (ranked.size() > maxGroupCount) {
            raiseFloor(Math.nextUp(ranked.get(maxGroupCount).score));
        }
        groups.values().removeIf(group -> group.score < floor);
    }
}
