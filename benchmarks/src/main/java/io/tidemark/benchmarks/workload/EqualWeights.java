package io.tidemark.benchmarks.workload;

import io.tidemark.client.LaneWeights;
import io.tidemark.client.SearchMode;
import io.tidemark.client.SearchRequest;

/** Timed searches fuse both lanes equally, as the peers do, so that each lane contributes hits to the fetched page. */
public final class EqualWeights {
    private EqualWeights() {}

    /** Returns {@code request} unchanged if it has weights or only one lane. */
    public static SearchRequest addWeights(SearchRequest request) {
        return request.mode() == SearchMode.HYBRID && request.weights() == null
                ? request.withWeights(new LaneWeights(1, 1))
                : request;
    }
}
