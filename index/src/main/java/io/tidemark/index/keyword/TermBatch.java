package io.tidemark.index.keyword;

/**
 * Reusable terms that are looked up together. A lookup is a chain of cache misses; running each step for all terms
 * before the next step overlaps them. Not thread-safe.
 */
final class TermBatch {
    static final int CAPACITY = 64;

    final TermKey[] keys = new TermKey[CAPACITY];

    /** The input or the result of a lookup, which also keeps its intermediate values here. */
    final int[] ordinals = new int[CAPACITY];

    int count;

    TermBatch() {
        for (int i = 0; i < CAPACITY; i++) {
            keys[i] = new TermKey();
        }
    }
}
