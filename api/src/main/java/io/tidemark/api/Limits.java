package io.tidemark.api;

/** The request limits of the HTTP API. */
public final class Limits {
    public static final int MAX_REQUEST_BYTES = 16 << 20;
    public static final int MAX_OPERATION_COUNT = 10_000;
    public static final int MAX_TEXT_BYTES = 1 << 20;
    public static final int MAX_TEXT_FIELD_COUNT = 16;
    public static final int MAX_TEXT_FIELD_NAME_BYTES = 64;
    public static final int MAX_TEXT_FIELD_WEIGHT = 100;
    public static final int MAX_PARTITION_COUNT = 4096;
    public static final int MAX_ID_BYTES = 512;
    public static final int MAX_ATTRIBUTE_COUNT = 256;
    public static final int MAX_ATTRIBUTE_NAME_BYTES = 1_024;
    /** A short string takes over ten times more heap than JSON, so the body limit alone does not bound arrays. */
    public static final int MAX_ARRAY_ELEMENT_COUNT = 100_000;

    public static final int MAX_QUERY_BYTES = 256 << 10;
    /** In code points. */
    public static final int MAX_CORRECTED_WORD_LENGTH = 64;

    public static final int MAX_QUERY_TOKEN_COUNT = 8_192;
    public static final int MAX_FILTER_DEPTH = 32;
    public static final int MAX_FILTER_VALUE_COUNT = 10_000;
    public static final int MAX_HIT_COUNT = 1_000;
    public static final int MAX_FACET_VALUE_COUNT = 100_000;
    public static final int MAX_VECTOR_DIMENSION_COUNT = 1_536;
    public static final int MAX_TIMEOUT_MS = 30_000;

    /** The controller drops a bulk load whose workers are all silent for this long. */
    public static final int LOAD_TTL_MS = 60_000;

    private Limits() {}
}
