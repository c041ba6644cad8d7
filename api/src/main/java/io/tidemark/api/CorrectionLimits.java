package io.tidemark.api;

import com.google.protobuf.ByteString;
import java.util.Map;

/**
 * Bounds the possible corrections of all words of one search, which readers send with their counts. A reader checks its part, and
 * the broker their union. Not thread-safe.
 */
public final class CorrectionLimits {
    private static final int MAX_CANDIDATE_COUNT = 100_000;
    private static final int MAX_CANDIDATE_BYTES = 4 << 20;

    private int candidateCount;
    private long candidateBytes;

    /** Adds a positive {@code documentCount} to the {@code sums} of one word. Throws {@code invalid_request} past a limit. */
    public void addCount(Map<ByteString, Long> sums, ByteString term, long documentCount) {
        if (sums.merge(term, documentCount, Long::sum) > documentCount) {
            return;
        }
        candidateCount++;
        candidateBytes += term.size();
        if (candidateCount > MAX_CANDIDATE_COUNT || candidateBytes > MAX_CANDIDATE_BYTES) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "With 'typos', the absent words of 'query' have more than the limit of " + MAX_CANDIDATE_COUNT
                            + " possible corrections or " + MAX_CANDIDATE_BYTES
                            + " bytes of them; quote or remove some words, or narrow the filter");
        }
    }
}
