package io.tidemark.integrity;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.UncheckedExecutionException;
import io.tidemark.api.TidemarkException;
import java.io.IOException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Blocking calls to the controller, for background threads that retry after any {@link IOException}. */
public final class ControllerCalls {
    private static final long TIMEOUT_SECONDS = 30;

    private ControllerCalls() {}

    /** Throws {@link IOException} also for a refusal, and if no controller answers. */
    public static <T> T awaitResult(Future<T> call) throws IOException {
        try {
            return Futures.getChecked(call, IOException.class, TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (UncheckedExecutionException e) {
            if (e.getCause() instanceof TidemarkException failure) {
                throw new IOException(failure.getMessage(), failure);
            }
            throw e;
        }
    }
}
