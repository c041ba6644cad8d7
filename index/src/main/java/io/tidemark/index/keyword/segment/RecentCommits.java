package io.tidemark.index.keyword.segment;

import io.tidemark.index.attribute.RowRange;
import io.tidemark.index.io.Columns;
import io.tidemark.index.spi.Rows;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * A block's ranks that were committed after a timestamp, grouped by commit time. Only a snapshot that is older than some of the
 * block's rows needs it. It takes 4 bytes of native memory for each of those ranks. Immutable.
 */
final class RecentCommits {
    private static final int MAX_BUCKET_BITS = 14;

    final long afterTs;
    private final long maxCommitTs;
    private final int shift;

    /** The ranks of bucket b are in [bucketStarts[b], bucketStarts[b + 1]). */
    private final int[] bucketStarts;

    private final MemorySegment ranks;

    /** {@code afterTs} is below the highest commit timestamp of {@code rows}. */
    RecentCommits(Rows rows, RowRange range, long afterTs) {
        this.afterTs = afterTs;
        maxCommitTs = rows.getMaxCommitTs();
        int bucketBits = Math.min(MAX_BUCKET_BITS, SegmentBlock.computeRowBits(range.getRowCount()));
        shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(maxCommitTs - afterTs) - bucketBits);
        bucketStarts = new int[findBucket(maxCommitTs) + 3];
        for (int row = range.startRow(); row < range.endRow(); row++) {
            long commitTs = rows.getCommitTs(row);
            if (commitTs > afterTs) {
                bucketStarts[findBucket(commitTs) + 2]++;
            }
        }
        for (int i = 1; i < bucketStarts.length; i++) {
            bucketStarts[i] += bucketStarts[i - 1];
        }
        ranks = Arena.ofAuto().allocate(Columns.INT, bucketStarts[bucketStarts.length - 1]);
        for (int row = range.startRow(); row < range.endRow(); row++) {
            long commitTs = rows.getCommitTs(row);
            if (commitTs > afterTs) {
                ranks.setAtIndex(Columns.INT, bucketStarts[findBucket(commitTs) + 1]++, row - range.startRow());
            }
        }
    }

    /** Returns ints that include the ranks committed in (fromTs, throughTs]. {@code fromTs} is at least {@link #afterTs}. */
    MemorySegment listRanks(long fromTs, long throughTs) {
        long start = bucketStarts[findBucket(fromTs)];
        return ranks.asSlice(Integer.BYTES * start, Integer.BYTES * (bucketStarts[findBucket(throughTs) + 1] - start));
    }

    private int findBucket(long timestamp) {
        return (int) ((Math.min(timestamp, maxCommitTs) - afterTs) >>> shift);
    }
}
