package io.tidemark.index.keyword.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.index.KernelTestBase;
import io.tidemark.index.keyword.postings.Postings;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

public class SumKernelsTest extends KernelTestBase {
    @Test
    void retainsThePostingsThatReachACutoff() {
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            int count = drawInteger(0, 70);
            int start = drawInteger(0, count);
            int cutoff = drawInteger(1, Short.MAX_VALUE);
            int[] postings = IntStream.range(0, count + Postings.DECODE_PADDING)
                    .map(_ -> (drawInteger(0, Short.MAX_VALUE) << 16) | drawInteger(0, Character.MAX_VALUE))
                    .toArray();
            int[] retained = postings.clone();

            int end = SumKernels.retainSums(retained, start, count, cutoff);

            assertThat(Arrays.copyOfRange(retained, start, end))
                    .isEqualTo(Arrays.stream(postings, start, count)
                            .filter(posting -> posting >> 16 >= cutoff)
                            .toArray());
        }
    }
}
