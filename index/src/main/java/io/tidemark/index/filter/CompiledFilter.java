package io.tidemark.index.filter;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Filter;
import org.jspecify.annotations.Nullable;

/**
 * A filter with what every source of a query needs from it.
 *
 * @param serialized identifies the filter in a cache; it hashes and compares faster than the message
 */
public record CompiledFilter(Filter filter, Condition condition, ByteString serialized) {
    private static final ThreadLocal<@Nullable CompiledFilter> LAST = new ThreadLocal<>();

    /** A query passes the same instance for each of its sources, so each thread keeps its last result. */
    @SuppressWarnings("ReferenceEquality")
    public static CompiledFilter compileFilter(Filter filter) {
        CompiledFilter compiled = LAST.get();
        if (compiled == null || compiled.filter() != filter) {
            compiled = new CompiledFilter(filter, Condition.compileFilter(filter), filter.toByteString());
            LAST.set(compiled);
        }
        return compiled;
    }
}
