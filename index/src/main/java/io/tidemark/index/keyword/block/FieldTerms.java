package io.tidemark.index.keyword.block;

import com.google.protobuf.ByteString;
import io.tidemark.api.Limits;
import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.keyword.postings.PostingBuffer;
import io.tidemark.index.keyword.postings.Postings;
import io.tidemark.index.keyword.term.TermBatch;
import io.tidemark.index.work.WorkMeter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.apache.lucene.util.FixedBitSet;

/**
 * The terms with which a block indexes each text field separately, beside the ordinary terms, which have the weighted sums of all
 * fields. A <i>tag</i> is the field's number plus 1, a control character that no token has.
 *
 * <pre>
 * term           frequency
 * tag, token     the token's weighted frequency in the field
 * tag, byte 1    the field's weighted length modulo 127
 * tag, byte 2    the field's weighted length divided by 127
 * </pre>
 */
public final class FieldTerms {
    /** Keeps the frequencies of the length terms from saturating, which costs 8 bytes a row. */
    private static final int LENGTH_RADIX = Postings.SATURATED_FREQUENCY;

    private static final byte[] LENGTH_REMAINDER = {1};
    private static final byte[] LENGTH_QUOTIENT = {2};

    private final Block block;
    private final byte[] tags;

    /** Reads the terms of the fields of {@code fieldMask}. */
    public FieldTerms(Block block, int fieldMask) {
        this.block = block;
        tags = new byte[Integer.bitCount(fieldMask)];
        for (int i = 0, remaining = fieldMask; remaining != 0; i++, remaining &= remaining - 1) {
            tags[i] = getTag(Integer.numberOfTrailingZeros(remaining));
        }
    }

    public static byte getTag(int fieldNumber) {
        return (byte) (Objects.checkIndex(fieldNumber, Limits.MAX_TEXT_FIELD_COUNT) + 1);
    }

    /** Passes the untagged terms that record {@code weightedLength}, each with its positive frequency. */
    public static void visitLengthTerms(int weightedLength, ObjIntConsumer<byte[]> consumer) {
        if (weightedLength % LENGTH_RADIX > 0) {
            consumer.accept(LENGTH_REMAINDER, weightedLength % LENGTH_RADIX);
        }
        if (weightedLength >= LENGTH_RADIX) {
            consumer.accept(LENGTH_QUOTIENT, weightedLength / LENGTH_RADIX);
        }
    }

    /** Returns the length of each row of {@code ranges} in the selected fields. */
    public int[] readLengths(LengthRange[] ranges) {
        int[] lengths = new int[ranges[ranges.length - 1].getEndRow()];
        addFrequencies(LENGTH_REMAINDER, 1, ranges, lengths);
        addFrequencies(LENGTH_QUOTIENT, LENGTH_RADIX, ranges, lengths);
        return lengths;
    }

    private void addFrequencies(byte[] term, int factor, LengthRange[] ranges, int[] sums) {
        PostingBuffer buffer = new PostingBuffer();
        for (Postings postings : findPostings(term, ranges)) {
            for (LengthRange range : ranges) {
                postings.readPostings(range, buffer);
                for (int i = 0; i < buffer.count; i++) {
                    sums[buffer.rows[i]] += factor * buffer.frequencies[i];
                }
            }
        }
    }

    /** Returns the postings of {@code token} in each selected field that has it. */
    public List<Postings> findPostings(byte[] token, LengthRange[] ranges) {
        TermBatch keys = new TermBatch(tags.length);
        for (byte tag : tags) {
            keys.addTaggedTerm(tag, token, 0, token.length);
        }
        List<Postings> fieldPostings = new ArrayList<>(tags.length);
        for (Postings postings : block.findTerms(keys, ranges)) {
            if (postings != null) {
                fieldPostings.add(postings);
            }
        }
        return fieldPostings;
    }

    /** Passes one posting for each row of {@code fieldPostings}, with the sum of its frequencies, one range at a time. */
    public static void visitSums(List<Postings> fieldPostings, LengthRange[] ranges, Consumer<PostingBuffer> consumer) {
        PostingBuffer sums = new PostingBuffer();
        PostingBuffer addends = new PostingBuffer();
        for (LengthRange range : ranges) {
            fieldPostings.getFirst().readPostings(range, sums);
            int firstCount = sums.count;
            for (Postings postings : fieldPostings.subList(1, fieldPostings.size())) {
                postings.readPostings(range, addends);
                sums.appendPostings(addends);
            }
            WorkMeter.recordWork(sums.count);
            if (sums.count > firstCount) {
                sums.sumByRow();
            }
            consumer.accept(sums);
        }
    }

    /** Returns a counter index for the sum of {@code fieldPostings} that the sum of no other token has. */
    public static int findCounterIndex(List<Postings> fieldPostings) {
        int counterIndex = Postings.NO_COUNTER;
        for (Postings postings : fieldPostings) {
            counterIndex = Math.max(counterIndex, postings.getCounterIndex());
        }
        return counterIndex;
    }

    /** As {@link Block#addPrefixRows}, in the selected fields. */
    public int addPrefixRows(ByteString prefix, FixedBitSet bits) {
        int termCount = 0;
        for (int i = 0; i < tags.length; i++) {
            termCount += block.addPrefixRows(ByteString.copyFrom(tags, i, 1).concat(prefix), bits);
        }
        return termCount;
    }
}
