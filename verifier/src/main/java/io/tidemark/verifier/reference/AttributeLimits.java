package io.tidemark.verifier.reference;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;

/** The limits on a patched document. Its size is that of the attributes in the Protocol Buffers encoding. */
final class AttributeLimits {
    private static final int MAX_SIZE_BYTES = 20 << 20;
    private static final int MAX_VALUE_COUNT = 200_000;

    private AttributeLimits() {}

    static boolean isWithinLimits(Map<String, Object> attributes) {
        long sizeBytes = 0;
        long valueCount = 0;
        for (Map.Entry<String, Object> entry : attributes.entrySet()) {
            long nameBytes = entry.getKey().isEmpty() ? 0 : measureValue(entry.getKey());
            sizeBytes += measureField(nameBytes + measureField(measureValue(entry.getValue())));
            valueCount += entry.getValue() instanceof List<?> elements ? Math.max(1, elements.size()) : 1;
        }
        return sizeBytes <= MAX_SIZE_BYTES && valueCount <= MAX_VALUE_COUNT;
    }

    private static long measureValue(Object value) {
        return switch (value) {
            case String text -> measureField(text.getBytes(StandardCharsets.UTF_8).length);
            case Double _ -> 1 + Double.BYTES;
            // Integers are packed into one field, without a tag each.
            case List<?> integers
            when !integers.isEmpty() && integers.getFirst() instanceof Long ->
                measureField(measureField(integers.stream()
                        .mapToLong(integer -> measureValue(integer) - 1)
                        .sum()));
            case List<?> elements ->
                measureField(elements.stream()
                        .mapToLong(AttributeLimits::measureValue)
                        .sum());
            case Number number -> 1 + measureVarint((number.longValue() << 1) ^ (number.longValue() >> 63));
            default -> 2;
        };
    }

    private static long measureField(long contentBytes) {
        return 1 + measureVarint(contentBytes) + contentBytes;
    }

    private static long measureVarint(long value) {
        return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value | 1), 7);
    }
}
