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
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;

class ValueColumnTest {
    private static final List<String> WORDS =
            List.of(" refund", ".", "\n", "\0", " возвращение", "請求", "ภาษาไทย", "😀", "x".repeat(15), "y".repeat(40));

    @ParameterizedTest
    @EnumSource
    @NullSource
    void returnsRepetitiveRandomEmptyAndLargeValuesUnchanged(@Nullable SymbolSplitter splitter) throws IOException {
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
        byte[] content = writeColumn(values, splitter);
        verifyValues(content, values);

        List<ValueReader> inputs = List.of(
                new ValueColumn(MemorySegment.ofArray(content)),
                new ValueColumn(MemorySegment.ofArray(writeColumn(values, SymbolSplitter.TEXT))),
                createReader(values));
        MergedValues merged = new MergedValues(
                values.size(), inputs, row -> MergedValues.encodeOrigin(row % 3, values.size() - 1 - row));
        verifyValues(writeColumn(merged, splitter), values.reversed());
    }

    @Test
    void everyCodeDecodesToItsIndexWhateverFollowsIt() {
        assertThat(IntStream.range(0, SymbolCodes.MAX_SYMBOL_COUNT).filter(index -> {
                    int code = SymbolCodes.encodeIndex(index);
                    int padded = code | (-1 << (Byte.SIZE * SymbolCodes.getLength(code)));
                    return (code & 0xFF) < SymbolCodes.FIRST_CODE || SymbolCodes.decodeIndex(padded) != index;
                }))
                .isEmpty();
    }

    @Test
    void writesLiteralsOnceTheSampleAndTheDictionaryAreFull() throws IOException {
        StringBuilder text = new StringBuilder();
        for (int word = 0; word < SymbolTable.MAX_SIZE + 100; word++) {
            text.repeat(" word" + word, 2);
        }
        List<ByteString> values = List.of(ByteString.copyFromUtf8(text.toString()));
        verifyValues(writeColumn(values, SymbolSplitter.TEXT), values);
    }

    @Test
    void compressesRepeatedWordsAndKeepsNoneOfRemovedRows() throws IOException {
        List<ByteString> values = IntStream.range(0, 1000)
                .mapToObj(row -> ByteString.copyFromUtf8(
                        "Please refund the duplicate payment of" + (row < 500 ? " secretname" : " yesterday")))
                .toList();
        byte[] content = writeColumn(values, SymbolSplitter.TEXT);
        assertThat(content.length)
                .isLessThan(values.stream().mapToInt(ByteString::size).sum() / 4);
        assertThat(new String(content, StandardCharsets.ISO_8859_1)).containsOnlyOnce("secretname");

        ValueColumn column = new ValueColumn(MemorySegment.ofArray(content));
        byte[] rewritten = writeColumn(new MergedValues(500, List.of(column), row -> 500 + row), SymbolSplitter.TEXT);
        verifyValues(rewritten, values.subList(500, 1000));
        assertThat(new String(rewritten, StandardCharsets.ISO_8859_1)).doesNotContain("secretname");
    }

    private static void verifyValues(byte[] content, List<ByteString> expected) {
        ValueColumn column = new ValueColumn(MemorySegment.ofArray(content));
        for (int row = 0; row < expected.size(); row++) {
            assertThat(column.getValue(row).equals(expected.get(row)))
                    .as("row %d", row)
                    .isTrue();
            assertThat(column.getSizeBytes(row)).isEqualTo(expected.get(row).size());
        }
    }

    private static byte[] writeColumn(List<ByteString> values, @Nullable SymbolSplitter splitter) throws IOException {
        return writeColumn(new MergedValues(values.size(), List.of(createReader(values)), row -> row), splitter);
    }

    private static ValueReader createReader(List<ByteString> values) {
        return (row, value) -> value.copyBytes(
                values.get(row).toByteArray(), 0, values.get(row).size());
    }

    private static byte[] writeColumn(MergedValues values, @Nullable SymbolSplitter splitter) throws IOException {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        try (IndexOutput output = new OutputStreamIndexOutput("column", "column", content, 4096)) {
            ValueColumn.writeColumn(values, splitter, output);
        }
        return content.toByteArray();
    }
}
