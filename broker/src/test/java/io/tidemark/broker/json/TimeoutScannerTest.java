package io.tidemark.broker.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.broker.api.write.WriteParser;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeoutScannerTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            7     | {"timeout_ms":7,"deletes":["a"]}
            7     | {"deletes":["a"], "timeout_ms" : 7 ,"patches":[]}
            7     | {"deletes":["\\\\","]}\\"timeout_ms\\":1","é{"],"timeout_ms":7}
            7     | {"query":"timeout_ms","limit":1,"cursor":"\\n","timeout_ms":7}
            5000  | {"patches":[{"id":"a","attributes":{"timeout_ms":1,"\\n":2}}]}
            5000  | {"timeout_ms":null}
            9000  | {"timeout\\u005fms":9000}
            7     | {"\\u0074imeout\\u005Fm\\u0073":7}
            7     | {"delete\\u0073":["a"],"timeout_ms":7}
            5000  | {"delete\\u0073":["a"]}
            5000  | {"timeout\\u015fms":1,"timeout\\\\u005fms":2,"timeout_m\\u007":3,"timeout_ms\\u0073":4,"timeout\\u00éms":5}
            30000 | {"timeout_ms":-1}
            30000 | {"timeout_ms":99999999999999999999}
            """)
    void findsOnlyTheTopLevelTimeout(int expectedMs, String json) {
        byte[] body = json.getBytes(UTF_8);

        assertThat(WriteParser.scanTimeoutMs(body, WriteParser.DEFAULT_TIMEOUT_MS))
                .isEqualTo(expectedMs);
        for (int length = 0; length < body.length; length++) {
            assertThat(WriteParser.scanTimeoutMs(Arrays.copyOf(body, length), WriteParser.DEFAULT_TIMEOUT_MS))
                    .isBetween(1, 30_000);
        }
    }
}
