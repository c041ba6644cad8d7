package io.tidemark.api;

/** Bounds a facet, whose readers send every distinct value. A reader checks its part, and the broker their union. */
public final class FacetLimits {
    private static final int MAX_STRING_BYTES = 4 << 20;

    private static final int MAX_INTERVAL_COUNT = 10_000;

    private FacetLimits() {}

    /** Throws {@code invalid_request} if the non-empty intervals so far are too many. */
    public static void checkIntervals(String field, int intervalCount) {
        if (intervalCount > MAX_INTERVAL_COUNT) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "'facets' field '" + field + "' has more than the limit of " + MAX_INTERVAL_COUNT
                            + " intervals among the matches; raise 'interval', or narrow the filter");
        }
    }

    /** Throws {@code invalid_request} if the distinct values so far are too many, or their strings too large. */
    public static void checkFacet(String field, int valueCount, long stringBytes) {
        if (valueCount > Limits.MAX_FACET_VALUE_COUNT || stringBytes > MAX_STRING_BYTES) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "'facets' field '" + field + "' has more than the limit of " + Limits.MAX_FACET_VALUE_COUNT
                            + " distinct values or " + MAX_STRING_BYTES
                            + " bytes of them among the matches; narrow the query or the filter");
        }
    }
}
