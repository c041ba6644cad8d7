package io.tidemark.broker.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Collections2;
import io.tidemark.broker.api.search.ReadParser;
import io.tidemark.broker.api.write.WriteParser;
import io.tidemark.testsupport.HashCollisions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FieldNameTest {
    @Test
    void acceptsNumberedNames() {
        List<String> names = IntStream.range(0, 100_000)
                .mapToObj(i -> "survey_answer_%03d_%03d".formatted(i / 100, i % 100))
                .toList();
        assertThat(parseNames(names)).isEqualTo(names);
    }

    /** Jackson's hash adds the 4-byte blocks after byte 12, whatever its seed. */
    @Test
    void acceptsNamesWithOneHash() {
        List<String> names =
                Collections2.permutations(List.of("aaaa", "bbbb", "cccc", "dddd", "eeee", "ffff", "gggg")).stream()
                        .map(blocks -> "twelve_bytes" + String.join("", blocks))
                        .toList();
        assertThat(parseNames(names)).isEqualTo(names);
    }

    @Test
    void parsesIdsWithOneHashInLinearTime() throws Throwable {
        HashCollisions.assertSimilarCost(13, ids -> WriteParser.parseWrite(formatIds("deletes", ids)));
        HashCollisions.assertSimilarCost(13, ids -> ReadParser.parseGet(formatIds("ids", ids)));
    }

    private static byte[] formatIds(String name, List<String> ids) {
        return ids.stream()
                .map(id -> '"' + "a".repeat(400) + id + '"')
                .collect(Collectors.joining(",", "{\"" + name + "\":[", "]}"))
                .getBytes(UTF_8);
    }

    @Test
    void limitsANameInBytes() {
        String longest = "é".repeat(512);
        assertThat(parseNames(List.of(longest))).containsExactly(longest);
        assertThatThrownBy(() -> parseNames(List.of(longest + "a"))).hasMessageContaining("name over 1024 bytes");
    }

    @Test
    void reportsASyntaxErrorsPositionInBytes() {
        assertThatThrownBy(() -> parseNames(List.of("é東😀\"?"))).hasMessageContaining("at byte 12:");
    }

    private static List<String> parseNames(List<String> names) {
        String body = names.stream().map(name -> '"' + name + "\":1").collect(Collectors.joining(",", "{", "}"));
        return JsonInput.parseBody(body.getBytes(UTF_8), input -> {
            List<String> parsed = new ArrayList<>();
            for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
                parsed.add(name);
            }
            return parsed;
        });
    }
}
