package io.tidemark.index.vector;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Operation;
import io.tidemark.index.io.NativeIntArray;
import io.tidemark.index.spi.FakeRows;
import io.tidemark.index.spi.IndexComponent.Head;
import io.tidemark.index.spi.IndexComponent.Input;
import io.tidemark.index.spi.Rows;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class VectorComponentTest {
    /** The sizes cover narrow blocks, several blocks, and list order in the output and in an input. */
    @ParameterizedTest
    @ValueSource(ints = {1, 20, 60, 300, 450, 900})
    void mergeOfHeadAndSegmentEqualsDirectEncoding(int size) {
        VectorIndex segment = VectorSources.writeSegment(
                createRows(2 * size),
                List.of(new Input<>(
                        createHead(IntStream.range(0, 2 * size)),
                        NativeIntArray.copyOf(
                                IntStream.range(0, 2 * size)
                                        .map(row -> 2 * size - 1 - row)
                                        .toArray(),
                                Arena.ofAuto()))));
        // Drops the segment's odd rows and appends the head's.
        byte[] merged = VectorSources.writeBody(
                createRows(3 * size),
                List.of(
                        new Input<>(
                                segment,
                                NativeIntArray.copyOf(
                                        IntStream.range(0, 2 * size)
                                                .map(row -> row % 2 == 0 ? row / 2 : -1)
                                                .toArray(),
                                        Arena.ofAuto())),
                        new Input<>(
                                createHead(IntStream.range(2 * size, 4 * size)),
                                NativeIntArray.copyOf(
                                        IntStream.range(size, 3 * size).toArray(), Arena.ofAuto()))));

        assertThat(merged)
                .isEqualTo(writeBody(IntStream.range(0, 3 * size)
                        .map(row -> row < size ? 2 * size - 1 - 2 * row : row + size)
                        .toArray()));
    }

    @Test
    void writesAndOpensSegmentWithoutRows() {
        byte[] body = writeBody(new int[0]);
        assertThat(body).isEqualTo(new byte[Integer.BYTES]);
        assertThat(VectorSources.openBody(createRows(0), body).isHead()).isFalse();
    }

    /** Replicas must agree on codes and lists whatever their hardware. A changed file needs a new format version. */
    @ParameterizedTest
    @CsvSource({"999, -2116421973", "1000, 2033904044"})
    void fileMatchesRecordedChecksum(int rowCount, int checksum) {
        assertThat(Arrays.hashCode(writeBody(IntStream.range(0, rowCount).toArray())))
                .isEqualTo(checksum);
    }

    private static ByteString createText(int number) {
        return ByteString.copyFromUtf8(String.join(
                " ",
                new Random(number)
                        .ints(number % 30, 0, 500)
                        .mapToObj(term -> "term" + term)
                        .toList()));
    }

    private static VectorIndex createHead(IntStream numbers) {
        Head<VectorIndex> head = VectorComponent.INSTANCE.createHead(createRows(0));
        numbers.forEach(number -> head.appendRow(
                1, Operation.newBuilder().setText(createText(number)).build()));
        return head.getIndex();
    }

    private static Rows createRows(int rowCount) {
        return new FakeRows(
                Collections.nCopies(rowCount, new TestDocument(1, 0, new byte[0], 0, 1, Long.MAX_VALUE)), false);
    }

    private static byte[] writeBody(int[] numbers) {
        return VectorSources.writeBody(
                createRows(numbers.length),
                List.of(new Input<>(
                        createHead(Arrays.stream(numbers)),
                        NativeIntArray.copyOf(IntStream.range(0, numbers.length).toArray(), Arena.ofAuto()))));
    }
}
