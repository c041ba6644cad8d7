package io.tidemark.index.filter;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.Filter;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.lucene.util.FixedBitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LaneFilterTest {
    private static final int START_ROW = 77;
    private static final int ROW_COUNT = 20_001;

    private final Random random = new Random(1);
    private final FixedBitSet bits = new FixedBitSet(ROW_COUNT);
    private final ShuffledOrder order = createOrder();

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.0002, 0.008, 0.3, 1})
    void candidateTestsAndPositionSetsAgreeWithTheRows(double share) {
        selectRows(share);
        int[] expected = IntStream.range(0, order.getPositionCount())
                .filter(position -> order.rows[position] >= START_ROW && bits.get(order.rows[position] - START_ROW))
                .toArray();
        int[] candidates = IntStream.range(0, order.getPositionCount()).toArray();
        int[] payloads = candidates.clone();

        int end = createFilter(order, false).retainMatches(candidates, payloads, 0, candidates.length);
        PositionSet positions = createFilter(order, false).getPositions();

        assertThat(Arrays.copyOf(candidates, end)).isEqualTo(expected);
        assertThat(Arrays.copyOf(payloads, end)).isEqualTo(expected);
        assertThat(positions.toArray()).isEqualTo(expected);
        assertThat(IntStream.range(0, candidates.length)
                        .filter(positions::contains)
                        .toArray())
                .isEqualTo(expected);
        assertThat(IntStream.range(0, candidates.length)
                        .filter(positions.toBits()::get)
                        .toArray())
                .isEqualTo(expected);
    }

    @Test
    void repeatedFilterIsCachedForItsOrderOnceItsTestsCostAsMuchAsItsPositions() {
        selectRows(0.3);
        assertThat(createFilter(order, true).findPositions(100)).isNull();
        for (int query = 0; query < 200; query++) {
            createFilter(order, true).retainMatches(IntStream.range(0, 100).toArray(), null, 0, 100);
        }

        assertThat(createFilter(order, true).findPositions(0))
                .isNotNull()
                .isSameAs(createFilter(order, true).findPositions(0));
        assertThat(createFilter(createOrder(), true).findPositions(0)).isNull();
    }

    private void selectRows(double share) {
        IntStream.range(0, ROW_COUNT).filter(_ -> random.nextDouble() < share).forEach(bits::set);
    }

    private LaneFilter createFilter(RowOrder rowOrder, boolean isRepeated) {
        Filter filter = Filter.getDefaultInstance();
        CompiledFilter compiled =
                new CompiledFilter(filter, Condition.compileFilter(filter), filter.toByteString(), isRepeated);
        return new RowMatches(new BitmapMatcher(START_ROW, bits, bits.cardinality()), compiled, null)
                .toLaneFilter(rowOrder);
    }

    /** The order has a position without a row and the rows of an earlier collection, and lacks the last 10 rows. */
    private ShuffledOrder createOrder() {
        return new ShuffledOrder(
                IntStream.range(-1, START_ROW + ROW_COUNT - 10).toArray(), START_ROW + ROW_COUNT, random);
    }
}
