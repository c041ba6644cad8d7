package io.tidemark.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ibm.icu.text.Normalizer2;

/** The UTF-8 bytes that normalization adds to a code point. Thread-safe. */
final class CharacterExpansion {
    /** One more than the result for each code point of the first two planes, or 0 until it is computed. No later one expands. */
    private static final byte[] CACHE = new byte[2 << Character.SIZE];

    private CharacterExpansion() {}

    static int countAddedBytes(int codePoint) {
        if (codePoint >= CACHE.length) {
            return 0;
        }
        // Threads that race here store the same value.
        int cached = CACHE[codePoint];
        if (cached == 0) {
            String character = Character.toString(codePoint);
            String normalized = Normalizer2.getNFKCCasefoldInstance().normalize(character);
            cached = 1 + Math.max(0, normalized.getBytes(UTF_8).length - character.getBytes(UTF_8).length);
            CACHE[codePoint] = (byte) cached;
        }
        return cached - 1;
    }
}
