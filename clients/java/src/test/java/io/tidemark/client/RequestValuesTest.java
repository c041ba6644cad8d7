package io.tidemark.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RequestValuesTest {
    @Test
    void requestsKeepTheValuesThatTheyWereBuiltWith() {
        List<String> list = new ArrayList<>(List.of("text"));
        Set<String> set = new HashSet<>(list);
        String[] array = {"text"};
        StringBuilder builder = new StringBuilder("text");
        Map<String, Object> attributes = Map.of("list", list, "set", set, "array", array, "builder", builder);
        List<Object> requests = List.of(
                new Document("a", "", attributes),
                new Patch("a", attributes),
                SearchRequest.of("refund").withFacets(list).withFields(list).withFilter(new Filter.Equal("a", builder)),
                GetRequest.of(list).withFields(list));
        String expected = Json.MAPPER.writeValueAsString(requests);

        list.clear();
        set.clear();
        array[0] = "changed";
        builder.setLength(0);

        assertThat(Json.MAPPER.writeValueAsString(requests)).isEqualTo(expected);
    }

    /** Jackson's table for bytes sums the four-byte groups after the third, so their order does not change the hash. */
    @Test
    void readsAttributeNamesWithEqualHashes() {
        Map<String, Object> attributes = new HashMap<>();
        for (int index = 4096; index < 8192; index++) {
            String digits = Integer.toBinaryString(index);
            attributes.put(digits.replace("0", "Ab").replace("1", "BA"), true);
            attributes.put("custom_field" + digits.replace("0", "aaaabbbb").replace("1", "bbbbaaaa"), true);
        }
        Document document = new Document("a", "", attributes);
        String json = Json.MAPPER.writeValueAsString(document);

        assertThat(Json.MAPPER.readValue(json.getBytes(UTF_8), Document.class)).isEqualTo(document);
        assertThat(Json.MAPPER.readValue(json, Document.class)).isEqualTo(document);
    }

    @Test
    void refusesValuesThatJsonLacks() {
        for (Object value : List.of(
                Double.NaN,
                Float.NEGATIVE_INFINITY,
                new byte[1],
                Instant.EPOCH,
                Optional.empty(),
                List.of(Double.NaN))) {
            assertThatIllegalArgumentException().isThrownBy(() -> new Document("a", "", Map.of("n", value)));
            assertThatIllegalArgumentException().isThrownBy(() -> new Patch("a", Map.of("n", value)));
            assertThatIllegalArgumentException().isThrownBy(() -> new Filter.In("n", List.of(value)));
            assertThatIllegalArgumentException().isThrownBy(() -> new Filter.Range("n", null, null, value, null));
        }
    }
}
