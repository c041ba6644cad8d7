package io.tidemark.index.vector.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class NormCacheTest {
    @Test
    void returnsARangeOnlyIfAllItsNormsWereWrittenAndFit() {
        NormCache cache = new NormCache(8);
        int[] norms = new int[3];

        cache.writeNorms(1, 6, new int[] {0, 7, 65_534, 65_535, 65_536, 64 * 127 * 127});

        assertThat(cache.readNorms(1, 3, norms)).isTrue();
        assertThat(norms).containsExactly(0, 7, 65_534);
        assertThat(cache.readNorms(0, 3, norms)).isFalse();
        for (int index = 4; index < 8; index++) {
            assertThat(cache.readNorms(index, 1, norms)).isFalse();
        }
    }
}
