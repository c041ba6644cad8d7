package io.tidemark.index.keyword.postings;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.index.KernelTestBase;
import java.lang.foreign.MemorySegment;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

public class DecodeKernelsTest extends KernelTestBase {
    @Test
    void summandsBoundTheExactGainTightlyAtAnyWeight() {
        DecodedPostings decoded = new DecodedPostings();
        for (int trial = 0; trial < 20 * TRIAL_COUNT; trial++) {
            // Without a saturated frequency, a weight of up to 100 fits a summand at any norm.
            boolean canSaturate = trial % 2 == 0;
            int size = drawInteger(1, 200);
            byte[] frequencies =
                    drawBytes(size + Postings.DECODE_PADDING, 1, Postings.SATURATED_FREQUENCY - (canSaturate ? 0 : 1));
            short[] rows = drawShorts(size + Postings.DECODE_PADDING, 0, Character.MAX_VALUE);
            int[] elements = IntStream.range(0, size)
                    .map(i -> ArrayPostings.createPosting((char) rows[i], frequencies[i]))
                    .toArray();
            int length = 1 << random.nextInt(19);
            float[] lengths = {(float) length};
            float normPerToken = (float) Math.pow(10, random.nextDouble(-6, 1));
            double norm = Gains.BASE_NORM + (double) normPerToken * length;
            float weight = canSaturate
                    ? (float) (16_000 * Math.pow(10, -random.nextDouble(random.nextBoolean() ? 2 : 16)) / (1 + norm))
                    : (float) Math.pow(10, random.nextDouble(-12, 2));
            int singleWeight = (int) weight + 1;

            decoded.count = 0;
            DecodeKernels.decodeCountedList(
                    copyToNative(MemorySegment.ofArray(rows)).address(),
                    copyToAddress(frequencies),
                    size,
                    singleWeight,
                    weight,
                    decoded);
            DecodeKernels.decodeArray(elements, 0, size, singleWeight, weight, decoded);
            decoded.weighPostings(
                    new LengthRange(0, 0, 1 << 16, length, length, true, 16, lengths, lengths, lengths[0], 0),
                    normPerToken);

            assertThat(decoded.count).isEqualTo(2 * size);
            for (int i = 0; i < decoded.count; i++) {
                // No text has a token more often than 2^27 times, even with the highest weight of a field.
                double frequency =
                        frequencies[i % size] == Postings.SATURATED_FREQUENCY ? 1 << 27 : frequencies[i % size];
                double exact = weight * (1 + norm) * frequency / (frequency + norm);
                // The kernel takes 2^30 for a saturated frequency. That exceeds the tolerance from a norm of 2^17.
                double maxFrequency = frequency == 1 << 27 && norm >= 1 << 17 ? 1 << 30 : frequency;
                double maximum = weight * (1 + norm) * maxFrequency / (maxFrequency + norm);
                assertThat((short) decoded.values[i]).isEqualTo(rows[i % size]);
                assertThat((double) (decoded.values[i] >> Character.SIZE))
                        .isPositive()
                        .isBetween(exact * (1 - 1e-6), maximum * 1.001 + 2);
            }
        }
    }
}
