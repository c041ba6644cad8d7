package io.tidemark.index.keyword.term;

import com.google.protobuf.ByteString;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.SecureRandom;
import java.util.Collection;

/**
 * Reusable terms that are looked up together. A lookup is a chain of cache misses; running each step for all terms
 * before the next step overlaps them. A term's bytes are zero-padded little-endian words, which hash and compare without
 * a loop over bytes. Not thread-safe.
 */
public final class TermBatch {
    /** The capacity of a batch that is filled repeatedly. */
    public static final int CAPACITY = 256;

    /** With a known seed, one document could put all its terms in one probe sequence. A file stores its writer's seed. */
    public static final long PROCESS_HASH_SEED = new SecureRandom().nextLong();

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    final long[] firstWords;
    public final int[] byteCounts;
    /** Under {@link #PROCESS_HASH_SEED}. */
    public final int[] hashes;
    /** The result of a lookup. */
    public final int[] ordinals;

    public int count;
    /** Stored so that the compiler cannot remove the loads. */
    public int prefetchResult;
    /** Scratch memory for a lookup in a segment. */
    public final long[] recordOffsets;

    // The last result of getHashes. The files of one indexer share a seed.
    private final int[] seededHashes;
    private long hashSeed;
    private int seededHashCount;

    /** The further words of the terms that have more than one. */
    private long[] tails = {};

    private final int[] tailStarts;
    private int tailsEnd;

    public TermBatch(int capacity) {
        firstWords = new long[capacity];
        byteCounts = new int[capacity];
        hashes = new int[capacity];
        ordinals = new int[capacity];
        recordOffsets = new long[capacity];
        seededHashes = new int[capacity];
        tailStarts = new int[capacity];
    }

    public static TermBatch copyOf(Collection<ByteString> terms) {
        TermBatch batch = new TermBatch(terms.size());
        for (ByteString term : terms) {
            batch.addTerm(term.toByteArray(), 0, term.size());
        }
        return batch;
    }

    public static int countWords(int byteCount) {
        return (byteCount + 7) >>> 3;
    }

    public static int getFirstSlot(int hash, int slotCount) {
        return (int) ((Integer.toUnsignedLong(hash) * slotCount) >>> Integer.SIZE);
    }

    public static int getNextSlot(int slot, int slotCount) {
        return slot + 1 == slotCount ? 0 : slot + 1;
    }

    public void clear() {
        count = 0;
        tailsEnd = 0;
        seededHashCount = 0;
    }

    public void addTerm(byte[] buffer, int offset, int length) {
        for (int i = Long.BYTES; i < length; i += Long.BYTES) {
            addTailWord(readWord(buffer, offset + i, Math.min(Long.BYTES, length - i)));
        }
        finishTerm(readWord(buffer, offset, Math.min(Long.BYTES, length)), length);
    }

    /** Adds the term that consists of the byte {@code tag} and the given bytes. */
    public void addTaggedTerm(byte tag, byte[] buffer, int offset, int length) {
        for (int i = Long.BYTES - 1; i < length; i += Long.BYTES) {
            addTailWord(readWord(buffer, offset + i, Math.min(Long.BYTES, length - i)));
        }
        long leadingBytes = readWord(buffer, offset, Math.min(Long.BYTES - 1, length));
        finishTerm((leadingBytes << Byte.SIZE) | Byte.toUnsignedLong(tag), length + 1);
    }

    public byte[] copyBytes(int term) {
        byte[] bytes = new byte[byteCounts[term]];
        for (int i = 0; i < bytes.length; i++) {
            bytes[i] = (byte) (getWord(term, i / Long.BYTES) >>> (Byte.SIZE * (i % Long.BYTES)));
        }
        return bytes;
    }

    /** Sets the next word after the first of the term that {@link #finishTerm} adds. */
    void addTailWord(long word) {
        tails = Buffers.ensureCapacity(tails, tailsEnd + 1);
        tails[tailsEnd++] = word;
    }

    void finishTerm(long firstWord, int byteCount) {
        tailStarts[count] = tailsEnd - countWords(byteCount) + 1;
        firstWords[count] = firstWord;
        byteCounts[count] = byteCount;
        hashes[count] = computeHash(count, PROCESS_HASH_SEED);
        count++;
    }

    /** Returns the {@link #computeHash} of each term, in a read-only array that the next call reuses. */
    public int[] getHashes(long seed) {
        if (seed == PROCESS_HASH_SEED) {
            return hashes;
        }
        for (int term = seed == hashSeed ? seededHashCount : 0; term < count; term++) {
            seededHashes[term] = computeHash(term, seed);
        }
        hashSeed = seed;
        seededHashCount = count;
        return seededHashes;
    }

    /** Part of the segment format. */
    public int computeHash(int term, long seed) {
        return hashWords(seed, firstWords[term], tails, tailStarts[term], countWords(byteCounts[term]) - 1);
    }

    /** Returns the bits of a word that belong to a term of {@code byteCount} bytes. */
    public static long createWordMask(int byteCount, int wordIndex) {
        return -1L >>> (Byte.SIZE * Math.max(0, (wordIndex + 1) * Long.BYTES - byteCount));
    }

    static int hashWords(long seed, long firstWord, long[] tailWords, int tailStart, int tailCount) {
        long state = mixWord(seed, firstWord);
        for (int i = 0; i < tailCount; i++) {
            state = mixWord(state, tailWords[tailStart + i]);
        }
        return (int) ((state * 0xBF58476D1CE4E5B9L) >>> 32);
    }

    public long getWord(int term, int wordIndex) {
        return wordIndex == 0 ? firstWords[term] : tails[tailStarts[term] + wordIndex - 1];
    }

    private static long mixWord(long state, long word) {
        long product = (state ^ word) * HASH_MULTIPLIER;
        return product ^ (product >>> 32);
    }

    private static long readWord(byte[] buffer, int offset, int length) {
        if (offset + Long.BYTES <= buffer.length && length > 0) {
            return (long) WORDS.get(buffer, offset) & (-1L >>> (Long.SIZE - length * Byte.SIZE));
        }
        long word = 0;
        for (int i = 0; i < length; i++) {
            word |= (buffer[offset + i] & 0xFFL) << (i * Byte.SIZE);
        }
        return word;
    }
}
