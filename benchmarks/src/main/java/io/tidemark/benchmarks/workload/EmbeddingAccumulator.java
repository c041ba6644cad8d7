package io.tidemark.benchmarks.workload;

import com.google.protobuf.ByteString;
import io.tidemark.text.Embedding;
import io.tidemark.verifier.reference.ReferenceTokenizer;
import java.util.Arrays;

/** Computes the built-in embedding from precomputed token hashes, for corpora that are too large to tokenize. */
public final class EmbeddingAccumulator {
    private static final long BYTE_LANE_ONES = 0x0101010101010101L;
    private static final int MAX_LANE_COUNT = 255;
    private static final int SLOTS_PER_TOKEN = 4;

    private long[] hashes = new long[512];
    /** An open-addressing set of {@code hashes}, in which 0 is an empty slot. */
    private long[] slots = new long[hashes.length * SLOTS_PER_TOKEN];

    private int[] usedSlots = new int[hashes.length];
    private int tokenCount;

    static long[] hashTokens(String text) {
        return ReferenceTokenizer.tokenizeText(text).stream()
                .distinct()
                .mapToLong(EmbeddingAccumulator::hashToken)
                .toArray();
    }

    /** The signs of a single token's embedding are the bits of its hash. */
    static long hashToken(String token) {
        byte[] signs = Embedding.embedText(ByteString.copyFromUtf8(token));
        long hash = 0;
        for (int bit = 0; bit < Long.SIZE; bit++) {
            hash |= signs[bit] > 0 ? 1L << bit : 0;
        }
        return hash;
    }

    void addTokens(long[] tokenHashes) {
        for (long hash : tokenHashes) {
            addToken(hash);
        }
    }

    void addToken(long hash) {
        if (tokenCount == hashes.length) {
            hashes = Arrays.copyOf(hashes, 2 * tokenCount);
            slots = new long[hashes.length * SLOTS_PER_TOKEN];
            usedSlots = new int[hashes.length];
        }
        hashes[tokenCount++] = hash;
    }

    /** Writes the embedding of the added tokens to {@code components}, and removes those tokens. */
    void finishEmbedding(int[] components) {
        int distinctCount = removeDuplicates();
        Arrays.fill(components, -distinctCount);
        for (int start = 0; start < distinctCount; start += MAX_LANE_COUNT) {
            int end = Math.min(distinctCount, start + MAX_LANE_COUNT);
            for (int bit = 0; bit < Byte.SIZE; bit += 4) {
                long first = 0;
                long second = 0;
                long third = 0;
                long fourth = 0;
                for (int i = start; i < end; i++) {
                    long bits = hashes[i] >>> bit;
                    first += bits & BYTE_LANE_ONES;
                    second += (bits >>> 1) & BYTE_LANE_ONES;
                    third += (bits >>> 2) & BYTE_LANE_ONES;
                    fourth += (bits >>> 3) & BYTE_LANE_ONES;
                }
                addLaneCounts(first, components, bit);
                addLaneCounts(second, components, bit + 1);
                addLaneCounts(third, components, bit + 2);
                addLaneCounts(fourth, components, bit + 3);
            }
        }
        if (distinctCount > Byte.MAX_VALUE) {
            Arrays.setAll(components, i -> Math.clamp(components[i], -Byte.MAX_VALUE, Byte.MAX_VALUE));
        }
        tokenCount = 0;
    }

    private static void addLaneCounts(long lanes, int[] components, int bit) {
        for (int lane = 0; lane < Long.BYTES; lane++) {
            components[lane * Byte.SIZE + bit] += 2 * ((int) (lanes >>> (lane * Byte.SIZE)) & MAX_LANE_COUNT);
        }
    }

    private int removeDuplicates() {
        int mask = slots.length - 1;
        int distinctCount = 0;
        for (int i = 0; i < tokenCount; i++) {
            long hash = hashes[i];
            int slot = (int) hash & mask;
            while (slots[slot] != 0 && slots[slot] != hash) {
                slot = (slot + 1) & mask;
            }
            if (slots[slot] == 0) {
                slots[slot] = hash;
                usedSlots[distinctCount] = slot;
                hashes[distinctCount++] = hash;
            }
        }
        for (int i = 0; i < distinctCount; i++) {
            slots[usedSlots[i]] = 0;
        }
        return distinctCount;
    }
}
