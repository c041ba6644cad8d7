package io.tidemark.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import org.junit.jupiter.api.Test;

class TokenLocationCostTest {
    private static final int TOKEN_COUNT = 1 << 18;

    /** Compares the thread's CPU times of the fastest rounds, which other processes and the compiler do not raise. */
    @Test
    void costOfATokenDoesNotGrowWithTheText() {
        UnicodeTokenLocator shortText = new UnicodeTokenLocator("a", String::substring, String::length, () -> {});
        UnicodeTokenLocator longText =
                new UnicodeTokenLocator("a".repeat(1 << 20), String::substring, String::length, () -> {});
        long shortTextNanos = Long.MAX_VALUE;
        long longTextNanos = Long.MAX_VALUE;
        for (int round = 0; round < 200; round++) {
            shortTextNanos = Math.min(shortTextNanos, measureNanos(shortText));
            longTextNanos = Math.min(longTextNanos, measureNanos(longText));
        }
        assertThat(longTextNanos).isLessThan(6 * shortTextNanos);
    }

    /** Locates the text's first character repeatedly. A search from the previous token then takes no step. */
    private static long measureNanos(UnicodeTokenLocator locator) {
        int[] totalLength = {0};
        RangeTokenConsumer consumer = locator.wrapConsumer((_, _, _, _, start, end) -> totalLength[0] += end - start);
        byte[] token = {'a'};
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long startNanos = threads.getCurrentThreadCpuTime();
        for (int index = 0; index < TOKEN_COUNT; index++) {
            consumer.acceptToken(TokenRole.WORD, token, 0, 1, 0, 1);
        }
        long cpuNanos = threads.getCurrentThreadCpuTime() - startNanos;
        assertThat(totalLength[0]).isEqualTo(TOKEN_COUNT);
        return cpuNanos;
    }
}
