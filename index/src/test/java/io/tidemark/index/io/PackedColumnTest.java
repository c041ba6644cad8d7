package io.tidemark.index.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.OutputStreamIndexOutput;
import org.junit.jupiter.api.Test;

class PackedColumnTest {
    @Test
    void restoresValuesOfEveryWidthAndOrder() throws IOException {
        Random random = new Random(1);
        for (int round = 0; round < 512; round++) {
            long base = random.nextBoolean() ? 0 : random.nextLong();
            int shift = round % Long.SIZE;
            long[] values = random.longs(round < 8 ? round : random.nextInt(3000))
                    .map(value -> base + (value >> shift))
                    .toArray();
            if (random.nextBoolean()) {
                Arrays.sort(values);
            }
            PackedColumn column = PackedColumn.openColumn(writeColumn(values, random.nextBoolean()));
            assertThat(IntStream.range(0, column.size())
                            .mapToLong(column::getLong)
                            .toArray())
                    .isEqualTo(values);
        }
    }

    @Test
    void storesTheIdentityInConstantSpace() throws IOException {
        assertThat(writeColumn(LongStream.range(0, 100_000).toArray(), true).byteSize())
                .isEqualTo(32);
    }

    private static MemorySegment writeColumn(long[] values, boolean isAscending) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (IndexOutput output = new OutputStreamIndexOutput("column", "column", bytes, 1024)) {
            PackedColumn.writeColumn(values.length, index -> values[index], isAscending, output);
        }
        return MemorySegment.ofArray(bytes.toByteArray());
    }
}
