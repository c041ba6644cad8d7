package io.tidemark.index.io;

import static io.tidemark.index.io.BlockChecksums.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PagePoolTest {
    private static final int MAX_BLOCK_COUNT = (int) (AnonymousMemory.HUGE_PAGE_BYTES / BLOCK_BYTES) - 1;

    private final PagePool pool = new PagePool();

    private record FilledRange(MemorySegment range, byte value) {}

    @ParameterizedTest
    @ValueSource(longs = {PagePool.SLAB_BYTES, 3L * PagePool.SLAB_BYTES, Long.MAX_VALUE / 2})
    void rangesKeepTheirContentsAndTheLastOneFreesAllSlabs(long maxFreeBytes) {
        Random random = new Random(maxFreeBytes);
        List<FilledRange> ranges = new ArrayList<>();
        for (int step = 0; step < 3000 || !ranges.isEmpty(); step++) {
            if (step < 3000 && random.nextInt(100) >= ranges.size()) {
                int blockCount = random.nextInt(8) == 0
                        ? MAX_BLOCK_COUNT
                        : 1 + random.nextInt(1 + random.nextInt(MAX_BLOCK_COUNT));
                MemorySegment range = pool.tryAllocateRange((long) blockCount * BLOCK_BYTES, maxFreeBytes);
                if (range == null) {
                    assertThat(pool.getFreeBytes() + PagePool.SLAB_BYTES).isGreaterThan(maxFreeBytes);
                } else {
                    assertThat(range.byteSize()).isEqualTo((long) blockCount * BLOCK_BYTES);
                    byte value = (byte) random.nextInt(1, 256);
                    ranges.add(new FilledRange(range.fill(value), value));
                }
            } else {
                FilledRange filled = ranges.remove(random.nextInt(ranges.size()));
                assertThat(countBlocks(filled.range(), filled.value()))
                        .isEqualTo(filled.range().byteSize() / BLOCK_BYTES);
                pool.freeRange(filled.range(), maxFreeBytes);
            }
        }
        assertThat(pool.getFreeBytes()).isZero();
    }

    @Test
    void releasesTheFreePagesAboveTheLimit() {
        MemorySegment first = Objects.requireNonNull(pool.tryAllocateRange(BLOCK_BYTES, PagePool.SLAB_BYTES))
                .fill((byte) 1);
        MemorySegment second =
                Objects.requireNonNull(pool.tryAllocateRange(BLOCK_BYTES, 0)).fill((byte) 2);

        pool.freeRange(first, 0);

        assertThat(countBlocks(first, (byte) 0)).isOne();
        assertThat(countBlocks(second, (byte) 2)).isOne();
        pool.freeRange(second, 0);
    }

    @Test
    void refusesLargeRangesAndSlabsAboveTheLimit() {
        assertThat(pool.tryAllocateRange(AnonymousMemory.HUGE_PAGE_BYTES, Long.MAX_VALUE))
                .isNull();
        assertThat(pool.tryAllocateRange(BLOCK_BYTES, PagePool.SLAB_BYTES - 1)).isNull();
    }

    private static long countBlocks(MemorySegment range, byte firstByte) {
        return range.elements(MemoryLayout.sequenceLayout(BLOCK_BYTES, ValueLayout.JAVA_BYTE))
                .filter(block -> block.get(ValueLayout.JAVA_BYTE, 0) == firstByte)
                .count();
    }
}
