package io.tidemark.index.vector.search;

import java.util.ArrayList;
import org.junit.jupiter.params.provider.CsvSource;
import io.tidemark.index.spi.FakeRows;
import io.tidemark.index.vector.store.HeadTable;
import java.util.stream.IntStream;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import io.tidemark.index.vector.code.QueryCode;
import java.util.Random;
import static io.tidemark.index.vector.kernel.PlaneKernels.STRIPE_SLOT_COUNT;
import io.tidemark.index.vector.code.VectorSpace;
import static org.assertj.core.api.Assertions.assertThat;
import io.tidemark.index.vector.NaiveLevels;

class LevelScannerTest {
    /** The row counts cover every width of a plane. Row 0 is the query, which has the highest sums. */
    @ParameterizedTest
    @CsvSource({"0, 2", "0, 100", "0, 200", "0, 1300", "3, 65", "384, 600", "1536, 130"})
    void candidatesEqualThoseOfNaiveLevels(int clientDimensionCount, int rowCount) {
        VectorSpace space = new VectorSpace(clientDimensionCount);
        Random random = new Random(rowCount);
        HeadTable head = new HeadTable(space);
        List<float[]> directions = new ArrayList<>();
        for (int row = 0; row < rowCount; row++) {
            byte[] record = NaiveLevels.createRandomRecord(space, random);
            head.appendRow(row, record);
            directions.add(space.computeDirection(record));
        }
        QueryCode query = new QueryCode(directions.getFirst());
        int[] levels = directions.stream().mapToInt(direction -> NaiveLevels.computeLevel(query, direction)).toArray();
        SourceView source = new SourceView(new FakeRows(List.of(), true), head.getTable(), true, 1, 1, 0, rowCount, rowCount);
        long stripes = (1L << Math.ceilDiv(rowCount, STRIPE_SLOT_COUNT)) - 1;

        for (int minimumLevel : new int[] {0, levels[0], levels[0] + 1, levels[1], levels[1] + 1, query.convertToLevel(0)}) {
            CandidateList candidates = new CandidateList(0);
            new LevelScanner().collectCandidates(source, 0, stripes, /* isMasked= */ false, query, minimumLevel, candidates);
            assertThat(listCandidates(candidates))
                    .isEqualTo(IntStream.range(0, rowCount).filter(row -> levels[row] >= minimumLevel).mapToObj(row -> List.of(row, levels[row])).toList());
        }
    }

    private static List<List<Integer>> listCandidates(CandidateList candidates) {
        List<List<Integer>> slotsAndLevels = new ArrayList<>();
        RowBuffer buffer = new RowBuffer();
        for (int index = 0; index < candidates.getCount(); ) {
            index = candidates.selectSlots(index, 0, Integer.MAX_VALUE, buffer);
            for (int i = 0; i < buffer.count; i++) {
                slotsAndLevels.add(List.of(buffer.rows[i], buffer.getLevel(i)));
            }
        }
        return slotsAndLevels;
    }
}
