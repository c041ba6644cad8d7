package io.tidemark.index.vector.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.index.vector.RandomRecords;
import io.tidemark.index.vector.code.ProductQuantizer;
import io.tidemark.index.vector.code.QueryCode;
import io.tidemark.index.vector.code.VectorSpace;
import io.tidemark.index.vector.store.HeadTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LevelScannerTest {
    /** Row 0 is the query, which has the highest sums. */
    @ParameterizedTest
    @CsvSource({"0, 2", "0, 100", "0, 200", "0, 1300", "3, 65", "384, 600", "1536, 130"})
    void candidatesEqualThoseOfScalarLevels(int clientDimensionCount, int rowCount) {
        VectorSpace space = new VectorSpace(clientDimensionCount);
        Random random = new Random(rowCount);
        HeadTable head = new HeadTable(space);
        List<float[]> directions = new ArrayList<>();
        for (int row = 0; row < rowCount; row++) {
            byte[] record = RandomRecords.createRandomRecord(space, random);
            head.appendRow(row, record);
            directions.add(space.computeDirection(record));
        }
        QueryCode query = new QueryCode(directions.getFirst());
        int[] levels = directions.stream()
                .mapToInt(direction -> query.computeLevel(ProductQuantizer.encodeDirection(direction)))
                .toArray();

        for (int minimumLevel :
                new int[] {0, levels[0], levels[0] + 1, levels[1], levels[1] + 1, query.convertToLevel(0)}) {
            CandidateList candidates = new CandidateList(0);
            LevelScanner scanner = new LevelScanner();
            ScanWindow window = new ScanWindow(new SlotRange(head.getTable(), 0, rowCount));
            assertThat(window.moveToNext()).isTrue();
            scanner.collectCandidates(
                    window,
                    window.getBlocks(),
                    window.slotMasks,
                    /* isSparse= */ minimumLevel % 2 == 1,
                    query,
                    (byte) (minimumLevel + Byte.MIN_VALUE),
                    candidates);
            assertThat(listCandidates(candidates))
                    .isEqualTo(IntStream.range(0, rowCount)
                            .filter(row -> levels[row] >= minimumLevel)
                            .mapToObj(row -> List.of(row, levels[row]))
                            .toList());
        }
    }

    private static List<List<Integer>> listCandidates(CandidateList candidates) {
        List<List<Integer>> slotsAndLevels = new ArrayList<>();
        RowBuffer buffer = new RowBuffer();
        candidates.selectLevels(0, QueryCode.END_LEVEL);
        for (int index = 0; index < candidates.getCount(); ) {
            index = candidates.readSelection(index, buffer);
            for (int i = 0; i < buffer.count; i++) {
                slotsAndLevels.add(List.of(buffer.rows[i], buffer.getLevel(i)));
            }
        }
        return slotsAndLevels;
    }
}
