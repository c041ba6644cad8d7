package io.tidemark.text;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.AnalyzerKind;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.util.BytesRef;

/** An immutable map from a query's distinct tokens to their indexes. A lookup allocates nothing. */
final class TokenTable {
    /** The token hash is public, so a fixed mapping would let a text put all its tokens in one probe sequence. */
    private static final long SLOT_MULTIPLIER = ThreadLocalRandom.current().nextLong() | 1;

    private final byte[][] tokens;
    /** Open addressing: a token's index plus 1, or 0 for an empty slot. */
    private final int[] slots;

    private final boolean[] hasFirstByte = new boolean[256];

    /** {@code distinctTokens} must not contain an empty token. */
    TokenTable(List<ByteString> distinctTokens) {
        tokens = distinctTokens.stream().map(ByteString::toByteArray).toArray(byte[][]::new);
        slots = new int[Integer.highestOneBit(tokens.length + 1) * 8];
        for (int index = 0; index < tokens.length; index++) {
            slots[findSlot(tokens[index], 0, tokens[index].length)] = index + 1;
            hasFirstByte[tokens[index][0] & 0xFF] = true;
        }
    }

    /** Returns the index of a token, or -1. */
    int findToken(byte[] buffer, int offset, int length) {
        return hasFirstByte[buffer[offset] & 0xFF] ? slots[findSlot(buffer, offset, length)] - 1 : -1;
    }

    /** Returns the index of an unstemmed token's indexed form, or -1. It stems only tokens that can match. */
    int findStem(AnalyzerKind analyzer, byte[] buffer, int offset, int length) {
        if (!Analyzer.hasStemming(analyzer) || !hasFirstByte[buffer[offset] & 0xFF]) {
            return findToken(buffer, offset, length);
        }
        BytesRef stem = EnglishStemmer.getThreadInstance().stemToken(buffer, offset, length);
        return findToken(stem.bytes, 0, stem.length);
    }

    /** Multiply-shift hashing; {@code slotCount} is a power of two above 1. */
    static int computeFirstSlot(long hash, int slotCount) {
        return (int) ((hash * SLOT_MULTIPLIER) >>> Long.numberOfLeadingZeros(slotCount - 1L));
    }

    private int findSlot(byte[] buffer, int offset, int length) {
        int mask = slots.length - 1;
        int slot = computeFirstSlot(Embedding.hashToken(buffer, offset, length), slots.length);
        for (; slots[slot] != 0; slot = (slot + 1) & mask) {
            byte[] token = tokens[slots[slot] - 1];
            if (Arrays.equals(token, 0, token.length, buffer, offset, offset + length)) {
                break;
            }
        }
        return slot;
    }
}
