package io.tidemark.index.keyword.postings;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

public class DecodeKernelsTest {
    private static final int POSTING_COUNT = 37;

    @Test
    void weighsPostingsAsTheScalarDefinitionAtAnyWeight() {
        Random random = new Random(1);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment frequencies = arena.allocate(POSTING_COUNT + Postings.DECODE_PADDING);
            for (int trial = 0; trial < 2_000; trial++) {
                for (int row = 0; row < POSTING_COUNT; row++) {
                    frequencies.set(ValueLayout.JAVA_BYTE, row, (byte) random.nextInt(1, Postings.SATURATED_FREQUENCY));
                }
                float weight = (float) Math.pow(10, random.nextDouble(-12, 2));
                float normPerToken = (float) Math.pow(10, random.nextDouble(-6, 1));
                assertSummands(
                        frequencies,
                        1 << random.nextInt(19),
                        new GainWeights(weight, random.nextBoolean() ? (int) weight + 1 : 0, normPerToken));
            }
        }
    }

    private static void assertSummands(MemorySegment frequencies, int length, GainWeights weights) {
        float[] lengths = {(float) length};
        LengthRange range =
                new LengthRange(0, 0, POSTING_COUNT, length, length, true, 16, lengths, lengths, lengths[0], 0);
        int[] postings =
                IntStream.range(0, POSTING_COUNT + Postings.DECODE_PADDING).toArray();

        DecodeKernels.weighPostings(frequencies.address(), POSTING_COUNT, range, weights, postings, 0);

        for (int row = 0; row < POSTING_COUNT; row++) {
            int summand = postings[row] >> Character.SIZE;
            int expected =
                    weights.weighPosting(range, row, frequencies.get(ValueLayout.JAVA_BYTE, row)) >> Character.SIZE;
            assertThat(postings[row] & Character.MAX_VALUE).isEqualTo(row);
            // The two round differently next to an integer, but a matching row's sum is never 0.
            assertThat(summand).as("%s", weights).isBetween(Math.max(0, expected - 1), expected + 1);
            assertThat(summand + weights.includedSum()).as("%s", weights).isPositive();
        }
    }
}
