package io.tidemark.benchmarks.replay;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Suppliers;
import com.google.common.collect.ForwardingList;
import com.google.common.primitives.Bytes;
import io.tidemark.client.Hit;
import io.tidemark.client.Json;
import io.tidemark.client.SearchResponse;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** The hits of a response, parsed at their first use. Only sampled answers need them, and they cost a quarter of a replay. */
final class LazyHits extends ForwardingList<Hit> {
    /** Every release writes this property last. */
    private static final byte[] HITS_PROPERTY = ",\"hits\":[".getBytes(US_ASCII);

    private final Supplier<List<Hit>> hits;

    private LazyHits(byte[] body) {
        hits = Suppliers.memoize(
                () -> Json.MAPPER.readValue(body, SearchResponse.class).hits());
    }

    static SearchResponse parseResponse(byte[] body) {
        byte[] head = Arrays.copyOf(body, Bytes.indexOf(body, HITS_PROPERTY) + 1);
        if (Bytes.lastIndexOf(head, (byte) '{') != 0) {
            // The property that was found may belong to a nested object, such as the facets.
            return Json.MAPPER.readValue(body, SearchResponse.class);
        }
        head[head.length - 1] = '}';
        SearchResponse response = Json.MAPPER.readValue(head, SearchResponse.class);
        return new SearchResponse(
                response.snapshotTs(),
                response.manifestVersion(),
                response.nextCursor(),
                new LazyHits(body),
                response.windowExhausted(),
                response.matchCount(),
                response.facets(),
                response.explain(),
                response.unknownFields());
    }

    @Override
    protected List<Hit> delegate() {
        return hits.get();
    }
}
