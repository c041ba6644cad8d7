package io.tidemark.index.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.Filter;
import io.tidemark.index.filter.RowFilter;
import io.tidemark.index.segment.HeadSource;
import io.tidemark.index.segment.ResolvedMutation;
import io.tidemark.index.spi.Rows;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.lucene.util.FixedBitSet;
import org.junit.jupiter.api.Test;

class HeadFilterTest {
    private final Random random = new Random(1);
    private final HeadSource head = new HeadSource("head", 0, List.of());
    private final Rows rows = head.getRows();

    @Test
    void bitsEqualTheModelWhileTheHeadGrows() {
        for (int round = 0; round < 200; round++) {
            appendRows(1, random.nextInt(1, 30));
            Filter filter = RandomData.createFilter(random, 2);

            FixedBitSet bits = rows.compileFilter(1, filter).getBits();

            assertThat(bits.length()).isEqualTo(rows.getRowCount());
            assertThat(IntStream.range(0, bits.length()).filter(bits::get).toArray())
                    .isEqualTo(listMatches(filter));
        }
    }

    @Test
    void rowsAreTestedOneByOneWithManyFieldsOrSeveralCollections() {
        appendRows(1, 100);
        Filter simple = RandomData.createFilter(random, 0);
        Filter.Builder wide = Filter.newBuilder();
        for (int field = 0; field < 100; field++) {
            wide.getOrBuilder().addFiltersBuilder().getRangeBuilder().setField("field" + field);
        }
        wide.getOrBuilder().addFilters(simple);
        verifyWithoutBits(wide.build());

        appendRows(2, 1);
        verifyWithoutBits(simple);
    }

    private void verifyWithoutBits(Filter filter) {
        RowFilter rowFilter = rows.compileFilter(1, filter);
        assertThat(rowFilter.getBits()).isNull();
        assertThat(IntStream.range(0, rows.getRowCount()).filter(rowFilter).toArray())
                .isEqualTo(listMatches(filter));
    }

    private void appendRows(long collectionId, int count) {
        for (int index = 0; index < count; index++) {
            long commitTs = rows.getRowCount() + 1L;
            head.appendMutation(ResolvedMutation.resolveMutation(
                    RandomData.createUpsert(random, commitTs, collectionId, "d" + commitTs), List.of()));
        }
    }

    private int[] listMatches(Filter filter) {
        return IntStream.range(0, rows.getRowCount())
                .filter(row ->
                        PartitionModel.matchesFilter(filter, PartitionModel.parseAttributes(rows.getAttributes(row))))
                .toArray();
    }
}
