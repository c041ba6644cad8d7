package io.tidemark.broker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.query.merge.ResultMerger;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class LargeFetchTest extends BrokerFixture {
    private static final Set<ByteString> LARGE_IDS =
            Set.of(ByteString.copyFromUtf8("t-5"), ByteString.copyFromUtf8("t-300"));

    @Test
    void fetchWithAPermitCallsFewPartitions() {
        long commitTs = loadDocuments(700, 1);
        List<String> ids =
                IntStream.range(0, 700).mapToObj(index -> "t-" + index).toList();
        for (FakeReader reader : keywordReaders) {
            reader.interceptor = (query, response) -> !hasPermit(query.request())
                            && query.request().getFetch().getIdsList().stream().anyMatch(LARGE_IDS::contains)
                    ? ResultMerger.createFailure(new TidemarkException(ErrorCode.PAYLOAD_TOO_LARGE, "too large"))
                    : response;
        }

        JsonNode response = sendRequest(
                        "POST", TICKETS + "/get", Map.of("ids", ids, "min_ts", commitTs, "timeout_ms", 30_000))
                .requireSuccess();

        assertThat(response.get("documents")
                        .valueStream()
                        .map(document -> document.get("id").asString()))
                .containsExactlyElementsOf(ids);
        assertThat(keywordReaders.stream()
                        .flatMap(reader -> reader.requests.stream())
                        .filter(query -> hasPermit(query.request())))
                .isNotEmpty()
                .allMatch(query -> Set.copyOf(query.request().getFetch().getPartitionsList())
                                .size()
                        <= 4);
    }

    private static boolean hasPermit(ReaderRequest request) {
        return request.getHasMemoryPermit();
    }
}
