package io.tidemark.index.stored;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.OutputStreamIndexOutput;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ValueColumnTest {
    private static final List<String> WORDS =
            List.of(" refund", ".", "\n", "\0", " возвращение", "請求", "ภาษาไทย", "😀", "x".repeat(15), "y".repeat(40));

    @ParameterizedTest
    @EnumSource
    void returnsRepetitiveRandomEmptyAndLargeValuesUnchanged(Compression compression) throws IOException {
        Random random = new Random(1);
        List<ByteString> values = new ArrayList<>();
        for (int row = 0; row < 2000; row++) {
            ByteString.Output value = ByteString.newOutput();
            for (int count = row == 4 ? 300_000 : random.nextInt(30); count > 0; count--) {
                byte[] noise = new byte[random.nextInt(20)];
                random.nextBytes(noise);
                value.write(
                        random.nextInt(4) < row % 5 && row != 4
                                ? noise
                                : WORDS.get(random.nextInt(WORDS.size())).getBytes(StandardCharsets.UTF_8));
            }
            values.add(value.toByteString());
        }
        byte[] content = writeColumn(values, compression);
        verifyValues(content, values);

        List<ValueReader> inputs = List.of(
                new ValueColumn(MemorySegment.ofArray(content)).createReader(),
                new ValueColumn(MemorySegment.ofArray(writeColumn(values, Compression.TEXT))).createReader(),
                createReader(values));
        MergedValues merged = new MergedValues(
                values.size(), inputs, row -> MergedValues.encodeOrigin(row % 3, values.size() - 1 - row));
        verifyValues(writeColumn(merged, compression), values.reversed());
    }

    @Test
    void copiesTheBlocksOfWholeInputsOnly() throws IOException {
        Random random = new Random(1);
        List<ByteString> values = IntStream.range(0, 3000)
                .mapToObj(row -> ByteString.copyFromUtf8((row == 0 ? "secretname" : "")
                        + random.longs(50).boxed().toList()))
                .toList();
        List<ValueReader> inputs = new ArrayList<>();
        for (int input = 0; input < 3; input++) {
            int firstRow = input;
            MergedValues part = new MergedValues(1000, List.of(createReader(values)), row -> firstRow + 3L * row);
            inputs.add(
                    input == 2
                            ? part
                            : new ValueColumn(MemorySegment.ofArray(writeColumn(part, Compression.TEXT)))
                                    .createReader());
        }
        for (int firstRow : List.of(0, 1)) {
            byte[] content = writeColumn(
                    new MergedValues(
                            3000 - firstRow,
                            inputs,
                            row -> MergedValues.encodeOrigin((firstRow + row) % 3, (firstRow + row) / 3)),
                    Compression.TEXT);
            verifyValues(content, values.subList(firstRow, 3000));
            assertThat(new ValueColumn(MemorySegment.ofArray(content)).dictionaryCount)
                    .isEqualTo(3 - firstRow);
            assertThat(new String(content, StandardCharsets.ISO_8859_1).contains("secretname"))
                    .isEqualTo(firstRow == 0);
        }
    }

    @Test
    void compressesRepeatedWordsAndKeepsNoneOfRemovedRows() throws IOException {
        List<ByteString> values = IntStream.range(0, 1000)
                .mapToObj(row -> ByteString.copyFromUtf8(
                        "Please refund the duplicate payment of" + (row < 500 ? " secretname" : " yesterday")))
                .toList();
        byte[] content = writeColumn(values, Compression.TEXT);
        assertThat(content.length)
                .isLessThan(values.stream().mapToInt(ByteString::size).sum() / 4);
        assertThat(new String(content, StandardCharsets.ISO_8859_1)).contains("secretname");

        ValueColumn column = new ValueColumn(MemorySegment.ofArray(content));
        byte[] rewritten =
                writeColumn(new MergedValues(500, List.of(column.createReader()), row -> 500 + row), Compression.TEXT);
        verifyValues(rewritten, values.subList(500, 1000));
        assertThat(new String(rewritten, StandardCharsets.ISO_8859_1)).doesNotContain("secretname");
    }

    private static void verifyValues(byte[] content, List<ByteString> expected) {
        ValueColumn column = new ValueColumn(MemorySegment.ofArray(content));
        ValueReader reader = column.createReader();
        BytesRefBuilder value = new BytesRefBuilder();
        for (int row = 0; row < expected.size(); row++) {
            reader.copyValue(row, value);
            assertThat(ByteString.copyFrom(value.bytes(), 0, value.length()).equals(expected.get(row)))
                    .as("row %d", row)
                    .isTrue();
            assertThat(column.getValue(row).equals(expected.get(row)))
                    .as("row %d", row)
                    .isTrue();
            assertThat(column.getSizeBytes(row)).isEqualTo(expected.get(row).size());
        }
    }

    private static byte[] writeColumn(List<ByteString> values, Compression compression) throws IOException {
        return writeColumn(new MergedValues(values.size(), List.of(createReader(values)), row -> row), compression);
    }

    private static ValueReader createReader(List<ByteString> values) {
        return (row, value) -> value.copyBytes(
                values.get(row).toByteArray(), 0, values.get(row).size());
    }

    private static byte[] writeColumn(MergedValues values, Compression compression) throws IOException {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        try (IndexOutput output = new OutputStreamIndexOutput("column", "column", content, 4096)) {
            ValueColumn.writeColumn(values, compression, output);
        }
        return content.toByteArray();
    }
}
