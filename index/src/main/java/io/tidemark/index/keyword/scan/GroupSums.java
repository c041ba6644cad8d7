package io.tidemark.index.keyword.scan;

import io.tidemark.index.keyword.postings.GroupGains;
import io.tidemark.index.keyword.postings.LengthRange;
import java.util.Arrays;

/** One thread's memory for a {@link GroupScanner}. A <i>tile</i> is 32 groups, which share a cutoff. */
final class GroupSums {
    static final int TILE_ROW_COUNT = GroupGains.GROUP_ALIGNMENT * GroupGains.GROUP_ROW_COUNT;
    static final int MAX_TILE_COUNT = Long.SIZE;

    /** A row's <i>slack</i> is this plus the bound of its sum minus its cutoff, so its high bit is set if it reaches the cutoff. */
    static final int SLACK_BIAS = 0x8000;

    // These three are 0 between ranges. The first has the lists' sums of four rows in each long.
    final long[] rowSums = new long[LengthRange.MAX_ROW_COUNT / 4];
    final short[] maxRowSums = new short[LengthRange.MAX_ROW_COUNT / GroupGains.GROUP_ROW_COUNT];
    final short[] codeSums = new short[maxRowSums.length];

    final short[] tileCutoffs = new short[MAX_TILE_COUNT];
    final int[] tileMarks = new int[MAX_TILE_COUNT];

    /** The selected groups, each {@code cutoff << 16 | group}. */
    final int[] groups = new int[2 * MAX_TILE_COUNT * GroupGains.GROUP_ALIGNMENT];

    // The slacks of each selected group's first and last four rows.
    final long[] lowSlacks = new long[groups.length];
    final long[] highSlacks = new long[groups.length];

    /** Scratch memory. */
    final int[] entries = new int[groups.length];

    void clearRowSums(int groupCount) {
        Arrays.fill(rowSums, 0, 2 * groupCount, 0);
    }

    void clearGroupSums(int groupCount) {
        Arrays.fill(maxRowSums, 0, groupCount, (short) 0);
        Arrays.fill(codeSums, 0, groupCount, (short) 0);
    }
}
