package io.tidemark.index.keyword.scan;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.index.io.ProtectedRead;
import java.util.function.BooleanSupplier;

/** Ends a long step of a search whose caller no longer waits, so that it frees its worker thread. It also renews the search's read. */
public final class SearchTimeout {
    private SearchTimeout() {}

    /** {@code step} completes the sentence "The search exceeded timeout_ms while it". */
    public static void checkTimeout(BooleanSupplier isAbandoned, String step) {
        ProtectedRead.renewRead();
        if (isAbandoned.getAsBoolean()) {
            throw new TidemarkException(ErrorCode.DEADLINE_EXCEEDED, "The search exceeded timeout_ms while it " + step);
        }
    }
}
