package io.tidemark.index.keyword.segment;

import io.tidemark.index.keyword.block.TermCursor;
import io.tidemark.index.keyword.postings.PostingBuffer;
import io.tidemark.index.keyword.term.TermWords;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Iterates over the union of several blocks' terms in byte order, visiting a term once for each block that has it. */
final class TermMerger {
    /** A binary heap of the inputs that have a current term, with the lowest one first. */
    private final InputTerms[] heap;

    private int size;

    /** One input at its current term. */
    static final class InputTerms {
        final TermWords term = new TermWords();
        private final TermCursor cursor;
        private final Consumer<PostingBuffer> consumer;

        /** The term's first 8 bytes as a big-endian number, which decide most comparisons. */
        private long key;

        InputTerms(TermCursor cursor, Consumer<PostingBuffer> consumer) {
            this.cursor = cursor;
            this.consumer = consumer;
        }

        void visitPostings(PostingBuffer buffer) {
            cursor.visitPostings(buffer, consumer);
        }

        private boolean advanceTerm() {
            if (!cursor.advanceTerm(term)) {
                return false;
            }
            key = Long.reverseBytes(term.getWord(0));
            return true;
        }

        private boolean precedes(InputTerms other) {
            return key != other.key ? Long.compareUnsigned(key, other.key) < 0 : term.compareBytes(other.term) < 0;
        }
    }

    TermMerger(List<InputTerms> inputs) {
        heap = new InputTerms[inputs.size()];
        for (InputTerms input : inputs) {
            if (input.advanceTerm()) {
                heap[size++] = input;
            }
        }
        for (int index = size / 2 - 1; index >= 0; index--) {
            siftDown(index);
        }
    }

    /** Returns an input with the lowest current term, or null at the end. */
    @Nullable
    InputTerms getFirstInput() {
        return size == 0 ? null : heap[0];
    }

    /** Moves the result of {@link #getFirstInput} to its next term. */
    void advanceFirstInput() {
        if (!heap[0].advanceTerm()) {
            heap[0] = heap[--size];
        }
        siftDown(0);
    }

    private void siftDown(int startIndex) {
        InputTerms input = heap[startIndex];
        for (int index = startIndex, child = 2 * index + 1; child < size; index = child, child = 2 * index + 1) {
            if (child + 1 < size && heap[child + 1].precedes(heap[child])) {
                child++;
            }
            if (!heap[child].precedes(input)) {
                break;
            }
            heap[index] = heap[child];
            heap[child] = input;
        }
    }
}
