package io.tidemark.cli.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.Json;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AttributeColumnTest {
    @Test
    void convertsDecimalsAndListsOfIntegers() {
        assertThat(convertJson("n", "1.5")).isEqualTo(1.5);
        assertThat(convertJson("n", "2.0")).isEqualTo(2.0);
        assertThat(convertJson("n:integer", "2.0")).isEqualTo(2L);
        assertThat(convertJson("n", "1.2345678901234568e18")).isEqualTo(1.2345678901234568e18);
        assertThat(convertJson("n", "1e300")).isEqualTo(1e300);
        assertThat(convertJson("n:decimal", "\" -0.25 \"")).isEqualTo(-0.25);
        assertThat(convertJson("n", "[1, 9223372036854775807]")).isEqualTo(List.of(1L, Long.MAX_VALUE));
        for (String json : List.of("\"1, -2\"", "\"[1, -2]\"", "\"{1,-2}\"", "[\"1\", -2]")) {
            assertThat(convertJson("n:integers", json)).isEqualTo(List.of(1L, -2L));
        }
    }

    @Test
    void refusesOtherNumbersByName() {
        Map.of(
                        "[1, 1.5]",
                        "n",
                        "[9223372036854775808]",
                        "n",
                        "\"1,5\"",
                        "n:decimal",
                        "\"1e999\"",
                        "n:decimal",
                        "\"NaN\"",
                        "n:decimal",
                        "[1, null]",
                        "n:integers")
                .forEach((json, option) -> assertThatThrownBy(() -> convertJson(option, json))
                        .hasMessageStartingWith("attribute 'n' is "));
    }

    @Test
    void refusesThousandsSeparatorsInAListOfIntegers() {
        for (String cell :
                List.of("1.000, 12.000", "[1.250]", "1,000", "1,250, 12,500", "1,234,567", " -12,500 ", "1,234.00")) {
            assertThatThrownBy(() -> convertJson("n:integers", '"' + cell + '"'))
                    .hasMessageContaining("separators");
        }
        assertThat(convertJson("n:integers", "\"101,102,0\"")).isEqualTo(List.of(101L, 102L, 0L));
        for (String cell : List.of("12, 500", "[12,500]", "{12,500}")) {
            assertThat(convertJson("n:integers", '"' + cell + '"')).isEqualTo(List.of(12L, 500L));
        }
    }

    private static Object convertJson(String option, String json) {
        return AttributeColumn.parseOption(option).convertValue(Json.MAPPER.readTree(json));
    }
}
