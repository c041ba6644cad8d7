package io.tidemark.index.keyword.scan;

import static io.tidemark.index.keyword.postings.GroupGains.GROUP_ALIGNMENT;
import static io.tidemark.index.keyword.postings.GroupGains.GROUP_ROW_COUNT;

import io.tidemark.index.keyword.postings.GroupGains;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** The loops of a {@link GroupScanner}, on {@link GroupSums}. Masking an index with an array's length removes its bounds check. */
final class GroupKernels {
    private static final VectorSpecies<Short> SHORTS = ShortVector.SPECIES_PREFERRED.length() > GROUP_ALIGNMENT
            ? ShortVector.SPECIES_512
            : ShortVector.SPECIES_PREFERRED;
    private static final int LANES = SHORTS.length();
    private static final VectorSpecies<Byte> BYTES =
            VectorSpecies.of(byte.class, VectorShape.forBitSize(Byte.SIZE * LANES));

    private static final long LOW_BITS = 0x0001_0001_0001_0001L;
    private static final long HIGH_BITS = 0x8000_8000_8000_8000L;

    /** Multiplying by this moves bit i of a nibble to bit 16 * i, and bit 16 * i + 15 of a long to bit 60 + i. */
    private static final long BIT_SPREADER = 0x0000_2000_4000_8001L;

    /** C2 repeats a broadcast at each use in a loop, unless it is combined with a loaded vector. */
    private static final short[] ZEROS = new short[GROUP_ALIGNMENT];

    private GroupKernels() {}

    /** Adds postings, each {@code summand << 16 | offset}, to their rows' sums and their groups' maxima. */
    static void addPostings(int[] postings, int count, GroupSums sums) {
        long[] rowSums = sums.rowSums;
        short[] maxima = sums.maxRowSums;
        for (int i = 0; i < count; i++) {
            int posting = postings[i];
            int index = (posting >>> 2) & (rowSums.length - 1);
            long word = rowSums[index] + ((long) (posting >>> Character.SIZE) << (posting << 4));
            rowSums[index] = word;
            int group = (posting >>> 3) & (maxima.length - 1);
            maxima[group] = (short) Math.max(maxima[group], (short) (word >>> (posting << 4)));
        }
    }

    /** Clears the row sums that {@code postings} have changed. */
    static void clearPostings(int[] postings, int count, long[] rowSums) {
        for (int i = 0; i < count; i++) {
            rowSums[(postings[i] >>> 2) & (rowSums.length - 1)] = 0;
        }
    }

    /** Adds {@code code * factor >>> shift} for each group. {@code factor} is at most 256. */
    static void addCodes(GroupGains gains, int factor, int shift, short[] codeSums) {
        byte[] codes = gains.values();
        ShortVector factors = ShortVector.fromArray(SHORTS, ZEROS, 0).or((short) factor);
        ShortVector lowBytes = ShortVector.fromArray(SHORTS, ZEROS, 0).or((short) 0xFF);
        for (int group = 0, end = gains.groupCount(); group < end; group += LANES) {
            ((ShortVector) ByteVector.fromArray(BYTES, codes, group).convertShape(VectorOperators.B2S, SHORTS, 0))
                    .and(lowBytes)
                    .mul(factors)
                    .lanewise(VectorOperators.LSHR, shift)
                    .add(ShortVector.fromArray(SHORTS, codeSums, group))
                    .intoArray(codeSums, group);
        }
    }

    /** Marks the groups that reach their cutoffs, in at most 64 tiles. Returns a bit for each of those that has a marked group. */
    static long markGroups(GroupSums sums, int startTile, int tileCount) {
        short[] maxima = sums.maxRowSums;
        short[] codeSums = sums.codeSums;
        long markedTiles = 0;
        for (int tile = 0; tile < tileCount; tile++) {
            short cutoff = sums.tileCutoffs[tile];
            long missed = 0;
            for (int lane = 0; lane < GROUP_ALIGNMENT; lane += LANES) {
                int group = GROUP_ALIGNMENT * (startTile + tile) + lane;
                missed |= ShortVector.fromArray(SHORTS, maxima, group)
                                .add(ShortVector.fromArray(SHORTS, codeSums, group))
                                .lt(cutoff)
                                .toLong()
                        << lane;
            }
            long marks = missed ^ 0xFFFF_FFFFL;
            sums.tileMarks[tile] = (int) marks;
            markedTiles |= (-marks >>> 63) << tile;
        }
        return markedTiles;
    }

    /** Appends the marked groups to {@code count} selected ones, and returns the new count. */
    static int selectGroups(GroupSums sums, int startTile, long markedTiles, int count) {
        int newCount = count;
        for (long tiles = markedTiles; tiles != 0; tiles &= tiles - 1) {
            int tile = Long.numberOfTrailingZeros(tiles);
            int cutoff = sums.tileCutoffs[tile];
            for (int marks = sums.tileMarks[tile]; marks != 0; marks &= marks - 1) {
                int group = GROUP_ALIGNMENT * (startTile + tile) + Integer.numberOfTrailingZeros(marks);
                long bias = LOW_BITS * (GroupSums.SLACK_BIAS + sums.codeSums[group] - cutoff);
                sums.groups[newCount] = (cutoff << Character.SIZE) | group;
                sums.lowSlacks[newCount] = sums.rowSums[2 * group] + bias;
                sums.highSlacks[newCount++] = sums.rowSums[2 * group + 1] + bias;
            }
        }
        return newCount;
    }

    /**
     * Replaces what the slacks assume for a term with what each row's bit permits. Retains the groups in which a row still
     * reaches the cutoff, and returns their number.
     */
    static long applyMasks(GroupSums sums, int start, long selected, GroupGains gains, GroupWeight weight) {
        byte[] values = gains.values();
        int maskStart = gains.groupCount();
        int[] groups = sums.groups;
        long[] lowSlacks = sums.lowSlacks;
        long[] highSlacks = sums.highSlacks;
        int checksum = 0;
        for (long bits = selected; bits != 0; bits &= bits - 1) {
            int group = (char) groups[(start + Long.numberOfTrailingZeros(bits)) & (groups.length - 1)];
            checksum += values[group] + values[maskStart + group];
        }
        sums.entries[0] = checksum;
        long retained = 0;
        for (long bits = selected; bits != 0; bits &= bits - 1) {
            int i = start + Long.numberOfTrailingZeros(bits);
            int group = (char) groups[i];
            int code = values[group] & 0xFF;
            int mask = values[maskStart + group];
            long assumed = LOW_BITS * (((code * weight.factor) >>> weight.shift) + weight.assumedSum);
            long summand = weight.computeSummand(code);
            long low = lowSlacks[i] - assumed + summand * NIBBLES[mask & 15];
            long high = highSlacks[i] - assumed + summand * NIBBLES[(mask >>> 4) & 15];
            lowSlacks[i] = low;
            highSlacks[i] = high;
            retained |= (-(((low | high) & HIGH_BITS) >>> 1) >>> 63) << i;
        }
        return retained;
    }
    private static final long[] NIBBLES = java.util.stream.LongStream.range(0, 16).map(n -> (n * BIT_SPREADER) & LOW_BITS).toArray();

    /** Writes {@code sum << 16 | offset} for the rows of the selected groups that reach their cutoffs. Returns their number. */
    static int listRows(GroupSums sums, int start, long selected, int assumedSum, int[] candidates, int count) {
        for (long bits = selected; bits != 0; bits &= bits - 1) {
            int i = start + Long.numberOfTrailingZeros(bits);
            long low = sums.lowSlacks[i];
            long high = sums.highSlacks[i];
            int first = (sums.groups[i] & ~Character.MAX_VALUE) | (GROUP_ROW_COUNT * (char) sums.groups[i]);
            long rows = (((low & HIGH_BITS) * BIT_SPREADER) >>> 60) | (((high & HIGH_BITS) * BIT_SPREADER) >>> 60 << 4);
            for (; rows != 0; rows &= rows - 1) {
                int row = Long.numberOfTrailingZeros(rows);
                long word = low ^ ((low ^ high) & -(row >>> 2));
                int slack = (int) (word >>> (row << 4)) & Short.MAX_VALUE;
                candidates[count++] = first + ((slack + assumedSum) << Character.SIZE) + row;
            }
        }
        return count;
    }
}
