package io.tidemark.broker.json;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidemark.api.Limits;
import io.tidemark.broker.admission.CarrierThreads;
import java.util.HexFormat;

/** Finds a body's {@code timeout_ms} in one pass without allocation, so that it can bound the wait for the parser. */
public final class TimeoutScanner {
    private static final byte[] FIELD_NAME = "timeout_ms".getBytes(US_ASCII);
    private static final int UNICODE_ESCAPE_LENGTH = 6;

    private TimeoutScanner() {}

    /** Validates nothing. Returns the longest timeout if the value is invalid. */
    public static int findTimeoutMs(byte[] body, int defaultTimeoutMs) {
        int depth = 0;
        boolean isTimeoutName = false;
        for (int index = 0; index < body.length; index++) {
            int tokenStart = index;
            switch (body[index]) {
                case '{', '[' -> depth++;
                case '}', ']' -> depth--;
                case '"' -> {
                    int start = ++index;
                    for (; index < body.length && body[index] != '"'; index++) {
                        if (body[index] == '\\') {
                            index++;
                        }
                    }
                    isTimeoutName = depth == 1 && index < body.length && matchesFieldName(body, start, index);
                }
                case ':' -> {
                    if (isTimeoutName) {
                        return readTimeoutMs(body, index + 1, defaultTimeoutMs);
                    }
                }
                default -> {}
            }
            CarrierThreads.yieldAfterBytes(tokenStart, index + 1L);
        }
        return defaultTimeoutMs;
    }

    /** Only a Unicode escape can stand for a character of {@link #FIELD_NAME}. */
    private static boolean matchesFieldName(byte[] body, int start, int end) {
        int index = start;
        for (byte expected : FIELD_NAME) {
            if (index < end && body[index] == expected) {
                index++;
            } else if (index + UNICODE_ESCAPE_LENGTH <= end && decodeUnicodeEscape(body, index) == expected) {
                index += UNICODE_ESCAPE_LENGTH;
            } else {
                return false;
            }
        }
        return index == end;
    }

    /** Returns -1 if no Unicode escape begins at {@code start}. */
    private static int decodeUnicodeEscape(byte[] body, int start) {
        if (body[start] != '\\' || body[start + 1] != 'u') {
            return -1;
        }
        int codeUnit = 0;
        for (int index = start + 2; index < start + UNICODE_ESCAPE_LENGTH; index++) {
            if (!HexFormat.isHexDigit(body[index])) {
                return -1;
            }
            codeUnit = 16 * codeUnit + HexFormat.fromHexDigit(body[index]);
        }
        return codeUnit;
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
