package io.tidemark.broker.usage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestShapeTest {
    @Test
    void keepsOptionsAndFieldNamesButNoValues() {
        assertThat(describeRequest("""
                        {'query': 'secret', 'limit': 50, 'vector': [1, 2], 'synonyms': [['a', 'b']], 'cursor': null,
                         'facets': ['tag'], 'filter': {'and': [{'field': 'user', 'in': ['x', 'y', 'z']}, {'field': 'n', 'gt': 7}]}}"""))
                .isEqualTo("{'query':'<6 characters>','limit':50,'vector':['<2 values>'],'synonyms':[['<2 values>']],"
                        + "'cursor':null,'facets':['tag'],"
                        + "'filter':{'and':[{'field':'user','in':['<3 values>']},{'field':'n','gt':'<value>'}]}}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "[]", "{'ids': ['a'", "{'query': ", "{'query': secret}"})
    void malformedBodyHasNoShape(String body) {
        assertThat(describeRequest(body)).isNull();
    }

    @Test
    void longOrDeepShapeIsOmitted() {
        assertThat(describeRequest("{'fields': [" + "'a',".repeat(2000) + "'a']}"))
                .isNull();
        assertThat(describeRequest("{'filter': " + "[".repeat(10_000) + "]".repeat(10_000) + "}"))
                .isNull();
    }

    private static @Nullable String describeRequest(String body) {
        String shape = RequestShape.describeRequest(body.replace('\'', '"').getBytes(UTF_8));
        return shape == null ? null : shape.replace('"', '\'');
    }
}
