package io.tidemark.index.filter;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Filter;
import org.jspecify.annotations.Nullable;

/**
 * A filter with what every source of a query needs from it.
 *
 * @param serialized identifies the filter in a cache; it hashes and compares faster than the message
 * @param isRepeated whether a recent query probably had the same filter; a time range usually is used once
 */
public record CompiledFilter(Filter filter, Condition condition, ByteString serialized, boolean isRepeated) {
    private static final ThreadLocal<@Nullable CompiledFilter> LAST = new ThreadLocal<>();
    /** A direct-mapped table of the hashes of recent filters. A race only misjudges one filter. */
    private static final int[] RECENT_HASHES = new int[1 << 14];

    /** A query passes the same instance for each of its sources, so each thread keeps its last result. */
    @SuppressWarnings("ReferenceEquality")
    public static CompiledFilter compileFilter(Filter filter) {
        CompiledFilter compiled = LAST.get();
        if (compiled == null || compiled.filter() != filter) {
            ByteString serialized = filter.toByteString();
            compiled = new CompiledFilter(
                    filter, Condition.compileFilter(filter), serialized, recordHash(serialized.hashCode()));
            LAST.set(compiled);
        }
        return compiled;
    }

    /** Returns true if the table already had {@code hash}. */
    private static boolean recordHash(int hash) {
        int slot = ((hash * 0x9E3779B1) >>> Short.SIZE) & (RECENT_HASHES.length - 1);
        boolean isPresent = RECENT_HASHES[slot] == hash;
        RECENT_HASHES[slot] = hash;
        return isPresent;
    }
}
