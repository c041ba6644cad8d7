package io.tidemark.testsupport;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.function.ThrowingConsumer;

/** Checks that keys which users choose cannot make a table quadratic. */
public final class HashCollisions {
    private static final int MAX_COST_RATIO = 5;
    /** Covers a late compilation. */
    private static final long TOLERANCE_MS = 500;

    private HashCollisions() {}

    /** Passes {@code 1 << bitCount} ordinary strings, and as many that have one hash as a String or a ByteString. */
    public static void assertSimilarCost(int bitCount, ThrowingConsumer<List<String>> consumer) throws Throwable {
        assertSimilarCost(listStrings(bitCount, "Aa", "zq"), listStrings(bitCount, "Aa", "BB"), consumer);
    }

    /** Compares this thread's CPU time, which other processes do not affect. */
    public static <T> void assertSimilarCost(T ordinaryKeys, T collidingKeys, ThrowingConsumer<T> consumer)
            throws Throwable {
        long ordinaryMs = measureCpuMs(ordinaryKeys, consumer);
        long collidingMs = measureCpuMs(collidingKeys, consumer);
        assertTrue(
                collidingMs < MAX_COST_RATIO * ordinaryMs + TOLERANCE_MS,
                "Colliding keys took " + collidingMs + " ms, and ordinary ones " + ordinaryMs + " ms");
    }

    private static <T> long measureCpuMs(T keys, ThrowingConsumer<T> consumer) throws Throwable {
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        consumer.accept(keys);
        return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / 1_000_000;
    }

    private static List<String> listStrings(int bitCount, String zero, String one) {
        return IntStream.range(0, 1 << bitCount)
                .mapToObj(number -> IntStream.range(0, bitCount)
                        .mapToObj(bit -> ((number >>> bit) & 1) == 0 ? zero : one)
                        .collect(Collectors.joining()))
                .toList();
    }
}
