package io.tidemark.benchmarks.replay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Json;
import io.tidemark.client.SearchResponse;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LazyHitsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "'next_cursor':'c'",
                "'window_exhausted':true,'unknown_fields':['a','hits']",
                "'facets':{'a':[],'hits':[]}"
            })
    void equalsTheEagerlyParsedResponse(String properties) {
        byte[] body = "{'snapshot_ts':7,%s,'hits':[{'id':'a','score':0.5}]}"
                .formatted(properties)
                .replace('\'', '"')
                .getBytes(UTF_8);

        assertThat(LazyHits.parseResponse(body)).isEqualTo(Json.MAPPER.readValue(body, SearchResponse.class));
    }
}
