package io.tidemark.query.batch;

import io.tidemark.api.KeywordRequests;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.ReaderRequest;

/** Tells which queries would delay the others of a batch. */
public final class QueryCost {
    /** Above this, the keyword lane can prune few postings. */
    private static final int MAX_CHEAP_TERM_COUNT = 256;

    private static final int MAX_CHEAP_QUERY_BYTES = 16 << 10;

    private QueryCost() {}

    public static boolean isExpensive(ReaderRequest query) {
        KeywordRequest keyword = query.getKeyword();
        return query.getVector().getExact()
                || query.hasScan()
                || KeywordRequests.computesAllMatches(keyword)
                || keyword.getTermsCount() > MAX_CHEAP_TERM_COUNT
                || query.getSerializedSize() > MAX_CHEAP_QUERY_BYTES;
    }
}
