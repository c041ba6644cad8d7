package io.tidemark.index.keyword.segment;

import static com.google.common.base.Preconditions.checkArgument;

import io.tidemark.index.keyword.postings.Gains;
import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.text.Bm25Formula;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Divides rows of ascending length into ranges, and those into steps. */
final class RangeLayout {
    /** Each range costs a query about as much as a few hundred postings, so smaller ones do not repay their tighter bounds. */
    private static final int MIN_RANGE_ROW_COUNT = 4096;

    /** A range ends where a single occurrence scores less than in its first row by this factor. */
    private static final double MAX_SCORE_RATIO = 1.3;

    /** A bound of a length is tight if it changes the score of a single occurrence by at most this factor. */
    private static final double MAX_STEP_RATIO = 1.02;

    /** The same for a range's line, which only bounds gains, and so has a third of the effect or less. */
    private static final double MAX_LINE_RATIO = 1.1;

    private static final int MIN_STEP_SHIFT = 4;

    private RangeLayout() {}

    /** Returns the first row of each range, and {@code rowCount}. */
    static int[] splitRows(int rowCount, long totalLength, IntUnaryOperator lengths) {
        double averageLength = computeAverageLength(rowCount, totalLength);
        IntStream.Builder starts = IntStream.builder().add(0);
        for (int row = Long.SIZE, start = 0; row < rowCount; row += Long.SIZE) {
            if (row - start == LengthRange.MAX_ROW_COUNT
                    || (Math.min(row - start, rowCount - row) >= MIN_RANGE_ROW_COUNT
                            && computeScoreRatio(lengths.applyAsInt(start), lengths.applyAsInt(row), averageLength)
                                    > MAX_SCORE_RATIO)) {
                start = row;
                starts.add(start);
            }
        }
        return starts.add(rowCount).build().toArray();
    }

    static LengthRange[] createRanges(int[] starts, int rowCount, long totalLength, IntUnaryOperator lengths) {
        checkArgument(
                starts[0] == 0 && starts[starts.length - 1] == rowCount,
                "The ranges do not cover the block's %s rows",
                rowCount);
        LengthRange[] ranges = new LengthRange[starts.length - 1];
        Arrays.setAll(
                ranges,
                index -> createRange(
                        index,
                        starts[index],
                        starts[index + 1] - starts[index],
                        lengths,
                        computeAverageLength(rowCount, totalLength)));
        return ranges;
    }

    private static LengthRange createRange(
            int index, int startRow, int rowCount, IntUnaryOperator blockLengths, double averageLength) {
        Objects.checkIndex(rowCount - 1, LengthRange.MAX_ROW_COUNT);
        IntUnaryOperator lengths = offset -> blockLengths.applyAsInt(startRow + Math.min(offset, rowCount - 1));
        int minLength = lengths.applyAsInt(0);
        int maxLength = lengths.applyAsInt(rowCount - 1);
        int shift = Character.SIZE;
        while (shift > MIN_STEP_SHIFT && !hasTightSteps(rowCount, 1 << shift, lengths, averageLength)) {
            shift--;
        }
        float[] minLengths = new float[((rowCount - 1) >>> shift) + 1];
        float[] maxLengths = new float[minLengths.length];
        float slope = (float) (maxLength - minLength) / (float) rowCount;
        float intercept = 0;
        for (int step = 0; step < minLengths.length; step++) {
            minLengths[step] = (float) lengths.applyAsInt(step << shift);
            maxLengths[step] = (float) lengths.applyAsInt(((step + 1) << shift) - 1);
            intercept = Math.max(intercept, maxLengths[step] - slope * (float) (step << shift));
        }
        for (int step = 0; step < minLengths.length; step++) {
            if (computeScoreRatio(
                            maxLengths[step],
                            intercept + slope * (float) Math.min(rowCount, (step + 1) << shift),
                            averageLength)
                    > MAX_LINE_RATIO) {
                intercept = Float.POSITIVE_INFINITY;
            }
        }
        return new LengthRange(
                index, startRow, rowCount, minLength, maxLength, true, shift, minLengths, maxLengths, intercept, slope);
    }

    private static boolean hasTightSteps(int rowCount, int stepSize, IntUnaryOperator lengths, double averageLength) {
        for (int offset = 0; offset < rowCount; offset += stepSize) {
            int minLength = lengths.applyAsInt(offset);
            int maxLength = lengths.applyAsInt(offset + stepSize - 1);
            // Smaller steps would not avoid a difference of one token.
            if (maxLength > minLength + 1 && computeScoreRatio(minLength, maxLength, averageLength) > MAX_STEP_RATIO) {
                return false;
            }
        }
        return true;
    }

    /** Returns how many times as much a single occurrence scores in the shorter row. */
    private static double computeScoreRatio(double shorterLength, double longerLength, double averageLength) {
        double baseLength = averageLength * (1 + Gains.BASE_NORM) / (Bm25Formula.K1 * Bm25Formula.B);
        return (baseLength + longerLength) / (baseLength + shorterLength);
    }

    private static double computeAverageLength(int rowCount, long totalLength) {
        return Math.max(1, (double) totalLength / rowCount);
    }
}
