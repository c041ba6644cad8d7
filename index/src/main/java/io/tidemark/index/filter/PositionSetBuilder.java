package io.tidemark.index.filter;

import java.util.Arrays;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Collects positions in a list, and in a plain bitmap once they are too many for a sparse set. Not thread-safe. */
final class PositionSetBuilder {
    private final int positionCount;
    private int[] members = {};
    private int memberCount;
    private @Nullable FixedBitSet bits;

    PositionSetBuilder(int positionCount, int expectedMemberCount) {
        this.positionCount = positionCount;
        if (PositionSet.isSparse(expectedMemberCount, positionCount)) {
            members = new int[expectedMemberCount + expectedMemberCount / 16];
        } else {
            bits = new FixedBitSet(positionCount);
        }
    }

    /** Adds those of {@code positions[0, count)} that are not negative. They can be in any order, and repeat. */
    void addPositions(int[] positions, int count) {
        if (bits == null && !PositionSet.isSparse((long) memberCount + count, positionCount)) {
            bits = new FixedBitSet(positionCount);
            setBits(members, memberCount, bits.getBits());
        }
        if (bits != null) {
            setBits(positions, count, bits.getBits());
            return;
        }
        if (memberCount + count > members.length) {
            members = Arrays.copyOf(members, 2 * memberCount + count);
        }
        int end = memberCount;
        for (int i = 0; i < count; i++) {
            members[end] = positions[i];
            end += ~positions[i] >>> 31;
        }
        memberCount = end;
    }

    private static void setBits(int[] positions, int count, long[] words) {
        for (int i = 0; i < count; i++) {
            if (positions[i] >= 0) {
                words[positions[i] >>> 6] |= 1L << positions[i];
            }
        }
    }

    PositionSet build() {
        return bits != null
                ? PositionSet.wrapBits(bits)
                : PositionSet.createSparse(members, memberCount, positionCount);
    }
}
