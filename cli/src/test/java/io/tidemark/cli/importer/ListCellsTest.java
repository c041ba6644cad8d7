package io.tidemark.cli.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.StringNode;

class ListCellsTest {
    @Test
    void readsATupleOfNumbers() {
        assertThat(ListCells.parseCell("(1, -2.5)")).contains(List.of("1", "-2.5"));
        assertThat(ListCells.parseCell("(1,)")).contains(List.of("1"));
        assertThat(ListCells.parseCell("(1, 'a, b')")).contains(List.of("1", "a, b"));
        assertThat(ListCells.parseCell("(1, 'a (b)', ':)')")).contains(List.of("1", "a (b)", ":)"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "frozenset({'a', 'b'})",
                "array(['a', 'b'], dtype=object)",
                "dict_keys(['a'])",
                "{'k': 1, 'j': 2}",
                "{1: 'a'}",
                "(1, None)",
                "(None, 'a')",
                "(True, False)",
                "(1e-05, 2)",
                "(np.int64(1), np.int64(2))",
                "(1, (2, 3))"
            })
    void refusesOtherPythonContainers(String cell) {
        assertThat(ListCells.parseCell(cell)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(1) first, (2) second",
                "(2024), draft (old)",
                "[bug], [ui]",
                "{'90s,kids'}",
                "{'a', 'b'}",
                "1:3",
                "2:-1",
                "09:30",
                "(1,000) units, box (large)",
                "(1)",
                "(Ann's) draft, copy (Bob's)"
            })
    void refusesAnAmbiguousCellAndNamesTheTypeThatSplitsIt(String cell) {
        assertThatThrownBy(() -> AttributeColumn.parseOption("tags:list").convertValue(StringNode.valueOf(cell)))
                .hasMessageContaining("--attribute tags:split");
        assertThat(AttributeColumn.parseOption("tags:split").convertValue(StringNode.valueOf(cell)))
                .isEqualTo(List.of(cell.split(", ?")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"f(x), g(y)", "1:3, 10:30", "menu [UI], 27\", (none)"})
    void splitsACellWithoutAnOpeningBracket(String cell) {
        assertThat(ListCells.parseCell(cell)).contains(List.of(cell.split(", ")));
    }
}
