package io.tidemark.index.segment;

import io.tidemark.index.io.NativeLongList;
import java.lang.foreign.Arena;

/** Collects row ends in any order, and sorts them into the order of an end log. */
final class PendingEnds {
    private final NativeLongList pairs;

    PendingEnds(Arena arena) {
        pairs = new NativeLongList(arena);
    }

    void addEnd(int row, long endTs) {
        pairs.add(endTs);
        pairs.add(row);
    }

    /** Returns pairs of end timestamp and row, ascending. */
    NativeLongList sortPairs() {
        pairs.sortRecords(0, pairs.size() / 2, 2);
        return pairs;
    }

    void applyEnds(RowTable rows) {
        sortPairs();
        for (int index = 0; index < pairs.size(); index += 2) {
            rows.endRow((int) pairs.get(index + 1), pairs.get(index));
        }
    }
}
