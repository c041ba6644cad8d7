package io.tidemark.broker.usage;

import io.tidemark.api.Stage;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The stage times and the body of one request. Confined to the request's thread. */
@SuppressWarnings("EnumOrdinal") // An EnumMap would box each duration.
final class RequestTrace {
    static final ScopedValue<RequestTrace> CURRENT = ScopedValue.newInstance();

    /** A request keeps its body for longer than its memory reservation covers it. */
    private static final int MAX_RETAINED_BODY_BYTES = 32 << 10;

    private static final int STAGE_COUNT = Stage.values().length;

    private final long[] stageNanos = new long[STAGE_COUNT];
    private byte @Nullable [] body;
    private int bodySizeBytes;

    void addDuration(Stage stage, long durationNanos) {
        stageNanos[stage.ordinal()] += durationNanos;
    }

    long getStageNanos(Stage stage) {
        return stageNanos[stage.ordinal()];
    }

    byte[] readBody(Supplier<byte[]> source) {
        byte[] content = source.get();
        bodySizeBytes = content.length;
        body = content.length <= MAX_RETAINED_BODY_BYTES ? content : null;
        return content;
    }

    /** Returns null if the body is large, or was not read. */
    byte @Nullable [] findBody() {
        return body;
    }

    int getBodySizeBytes() {
        return bodySizeBytes;
    }
}
