package io.tidemark.verifier.reference;

import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;

/** The hashed embedding of a token list. */
final class ReferenceEmbedding {
    private static final int DIMENSION_COUNT = 64;

    private ReferenceEmbedding() {}

    static byte[] embedTokens(List<String> tokens) {
        int[] sums = new int[DIMENSION_COUNT];
        for (String token : new HashSet<>(tokens)) {
            long hash = hashToken(token);
            for (int bit = 0; bit < DIMENSION_COUNT; bit++) {
                sums[bit] += (int) (hash >>> bit & 1) * 2 - 1;
            }
        }
        byte[] vector = new byte[DIMENSION_COUNT];
        for (int component = 0; component < DIMENSION_COUNT; component++) {
            vector[component] = (byte) Math.clamp(sums[component], -127, 127);
        }
        return vector;
    }

    static int computeDotProduct(byte[] left, byte[] right, int rightOffset) {
        int sum = 0;
        for (int component = 0; component < DIMENSION_COUNT; component++) {
            sum += left[component] * right[rightOffset + component];
        }
        return sum;
    }

    /** FNV-1a 64, then the SplitMix64 finalizer. */
    private static long hashToken(String token) {
        long state = 0xCBF29CE484222325L;
        for (byte value : token.getBytes(StandardCharsets.UTF_8)) {
            state = (state ^ (value & 0xFF)) * 0x100000001B3L;
        }
        state = (state ^ (state >>> 30)) * 0xBF58476D1CE4E5B9L;
        state = (state ^ (state >>> 27)) * 0x94D049BB133111EBL;
        return state ^ (state >>> 31);
    }
}
