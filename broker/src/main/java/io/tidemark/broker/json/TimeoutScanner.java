package io.tidemark.broker.json;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidemark.api.Limits;
import io.tidemark.broker.admission.CarrierThreads;
import java.util.Arrays;

/** Finds a body's {@code timeout_ms} in one pass without allocation, so that it can bound the wait for the parser. */
final class TimeoutScanner {
    private static final byte[] FIELD_NAME = "timeout_ms".getBytes(US_ASCII);

    private TimeoutScanner() {}

    /** Validates nothing. Returns the longest timeout if the value is invalid, or after a top-level name with an escape. */
    static int findTimeoutMs(byte[] body, int defaultTimeoutMs) {
        int depth = 0;
        boolean isTimeoutName = false;
        boolean hasEscape = false;
        for (int index = 0; index < body.length; index++) {
            int tokenStart = index;
            switch (body[index]) {
                case '{', '[' -> depth++;
                case '}', ']' -> depth--;
                case '"' -> {
                    int start = ++index;
                    for (hasEscape = false; index < body.length && body[index] != '"'; index++) {
                        if (body[index] == '\\') {
                            hasEscape = true;
                            index++;
                        }
                    }
                    isTimeoutName = depth == 1
                            && index < body.length
                            && Arrays.equals(body, start, index, FIELD_NAME, 0, FIELD_NAME.length);
                }
                case ':' -> {
                    if (isTimeoutName) {
                        return readTimeoutMs(body, index + 1, defaultTimeoutMs);
                    }
                    if (depth == 1 && hasEscape) {
                        return Limits.MAX_TIMEOUT_MS;
                    }
                }
                default -> {}
            }
            CarrierThreads.yieldAfterBytes(tokenStart, index + 1L);
        }
        return defaultTimeoutMs;
    }

    private static int readTimeoutMs(byte[] body, int start, int defaultTimeoutMs) {
        int index = start;
        while (index < body.length && body[index] <= ' ') {
            index++;
        }
        if (index < body.length && body[index] == 'n') {
            return defaultTimeoutMs;
        }
        int timeoutMs = 0;
        for (; index < body.length && body[index] >= '0' && body[index] <= '9'; index++) {
            timeoutMs = Math.min(Limits.MAX_TIMEOUT_MS, 10 * timeoutMs + body[index] - '0');
        }
        return timeoutMs == 0 ? Limits.MAX_TIMEOUT_MS : timeoutMs;
    }
}
