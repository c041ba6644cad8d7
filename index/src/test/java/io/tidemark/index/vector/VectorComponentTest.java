package io.tidemark.index.vector;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Operation;
import io.tidemark.index.spi.FakeRows;
import io.tidemark.index.spi.IndexComponent.Head;
import io.tidemark.index.spi.IndexComponent.Input;
import io.tidemark.index.spi.Rows;
import io.tidemark.text.Embedding;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;

class VectorComponentTest {
    @Test
    void mergeOfHeadAndSegmentEqualsDirectEncoding() {
        VectorIndex segment = writeSegment(
                100,
                List.of(new Input<>(
                        createHead(0, 100),
                        IntStream.range(0, 100).map(row -> 99 - row).toArray())));
        // Drops the segment's odd rows and appends the head's.
        VectorIndex merged = writeSegment(
                250,
                List.of(
                        new Input<>(
                                segment,
                                IntStream.range(0, 100)
                                        .map(row -> row % 2 == 0 ? row / 2 : -1)
                                        .toArray()),
                        new Input<>(
                                createHead(100, 300), IntStream.range(50, 250).toArray())));

        VectorStorage expected = VectorStorage.allocateRows(250);
        for (int row = 0; row < 250; row++) {
            expected.writeRow(row, Embedding.embedText(createText(row < 50 ? 99 - 2 * row : row + 50)));
        }
        assertThat(merged.getStorage().codes().mismatch(expected.codes())).isEqualTo(-1);
        assertThat(merged.getStorage().vectors().mismatch(expected.vectors())).isEqualTo(-1);
    }

    @Test
    void writesAndOpensSegmentWithoutRows() {
        assertThat(writeSegment(0, List.of()).getStorage().getRowCapacity()).isZero();
    }

    /** Replicas must agree on codes and masks whatever their hardware. Changed codes need a new format version. */
    @Test
    void codesAndScanResultsMatchRecordedChecksum() {
        VectorStorage storage = createHead(0, 1024).getStorage();
        CRC32 checksum = new CRC32();
        checksum.update(storage.codes().asByteBuffer());
        try (RowBuffer buffer = new RowBuffer()) {
            buffer.selection.selectSlots(0, 16, 0, 1024, null);
            CodeScanKernel.scanBlocks(
                    storage.codes(),
                    buffer.copyToNativeMemory(ProductQuantizer.buildTables(Embedding.embedText(createText(7)))),
                    (byte) -24,
                    buffer);
            checksum.update(MemorySegment.ofArray(Arrays.copyOf(buffer.selection.masks, 16))
                    .toArray(ValueLayout.JAVA_BYTE));
        }
        assertThat(checksum.getValue()).isEqualTo(3913220317L);
    }

    @Test
    void listsMatchRecordedChecksum() {
        int[] lists = IntStream.range(0, 1024)
                .map(number ->
                        ListQuantizer.findList(Embedding.embedText(createText(number)), ListQuantizer.allocateScores()))
                .toArray();
        assertThat(Arrays.hashCode(lists)).isEqualTo(-1606989562);
    }

    private static ByteString createText(int number) {
        return ByteString.copyFromUtf8(String.join(
                " ",
                new Random(number)
                        .ints(number % 30, 0, 500)
                        .mapToObj(term -> "term" + term)
                        .toList()));
    }

    private static VectorIndex createHead(int startNumber, int endNumber) {
        Head<VectorIndex> head = VectorComponent.INSTANCE.createHead(createRows(0));
        for (int number = startNumber; number < endNumber; number++) {
            head.appendRow(1, Operation.newBuilder().setText(createText(number)).build());
        }
        return head.getIndex();
    }

    private static Rows createRows(int rowCount) {
        return new FakeRows(
                Collections.nCopies(rowCount, new TestDocument(1, 0, new byte[0], 0, 1, Long.MAX_VALUE)), false);
    }

    private static VectorIndex writeSegment(int rowCount, List<Input<VectorIndex>> inputs) {
        return VectorSources.writeSegment(createRows(rowCount), inputs);
    }
}
