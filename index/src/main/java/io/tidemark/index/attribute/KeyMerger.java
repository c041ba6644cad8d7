package io.tidemark.index.attribute;

import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.NumericUtils;
import org.apache.lucene.util.PriorityQueue;

/** Iterates over the union of several {@link KeyDictionary dictionaries} in key order. Not thread-safe. */
public final class KeyMerger {
    private final PriorityQueue<Cursor> queue;
    private BytesRefBuilder key = new BytesRefBuilder();

    /** For each of the first {@link #matchCount} dictionaries that have the current key, its index and the key's ordinal. */
    public final int[] inputs;

    public final int[] ordinals;
    public int matchCount;

    private static final class Cursor {
        final int input;
        final KeyDictionary dictionary;
        BytesRefBuilder key = new BytesRefBuilder();
        int ordinal = -1;

        /** The first 8 bytes of the key, which decide most comparisons. */
        long firstWord;

        Cursor(int input, KeyDictionary dictionary) {
            this.input = input;
            this.dictionary = dictionary;
        }

        boolean advanceKey() {
            if (++ordinal >= dictionary.size()) {
                return false;
            }
            dictionary.copyKey(ordinal, key);
            if (key.length() < Long.BYTES) {
                key.grow(Long.BYTES);
                Arrays.fill(key.bytes(), key.length(), Long.BYTES, (byte) 0);
            }
            firstWord = NumericUtils.sortableBytesToLong(key.bytes(), 0);
            return true;
        }
    }

    public KeyMerger(List<KeyDictionary> dictionaries) {
        inputs = new int[dictionaries.size()];
        ordinals = new int[inputs.length];
        queue = new PriorityQueue<>(inputs.length) {
            @Override
            protected boolean lessThan(Cursor left, Cursor right) {
                return left.firstWord != right.firstWord
                        ? left.firstWord < right.firstWord
                        : left.key.get().compareTo(right.key.get()) < 0;
            }
        };
        for (int input = 0; input < inputs.length; input++) {
            Cursor cursor = new Cursor(input, dictionaries.get(input));
            if (cursor.advanceKey()) {
                queue.add(cursor);
            }
        }
    }

    /** Returns false at the end. */
    public boolean advanceKey() {
        matchCount = 0;
        while (queue.size() > 0 && (matchCount == 0 || queue.top().key.get().bytesEquals(key.get()))) {
            Cursor cursor = queue.top();
            inputs[matchCount] = cursor.input;
            ordinals[matchCount++] = cursor.ordinal;
            BytesRefBuilder spare = key;
            key = cursor.key;
            cursor.key = spare;
            if (cursor.advanceKey()) {
                queue.updateTop();
            } else {
                queue.pop();
            }
        }
        return matchCount > 0;
    }

    public BytesRef getKey() {
        return key.get();
    }
}
