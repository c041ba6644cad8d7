package io.tidemark.integrity;

import com.google.common.util.concurrent.Futures;
import java.io.IOException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Blocking calls to the controller, for background threads that retry after any {@link IOException}. */
public final class ControllerCalls {
    private static final long TIMEOUT_SECONDS = 30;

    private ControllerCalls() {}

    public static <T> T awaitResult(Future<T> call) throws IOException {
        return Futures.getChecked(call, IOException.class, TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
}
