package io.tidemark.index.keyword.segment;

import io.tidemark.index.io.Columns;
import io.tidemark.index.io.NativeLongList;
import io.tidemark.index.io.PackedColumn;
import io.tidemark.index.keyword.postings.PostingBuffer;
import io.tidemark.index.keyword.postings.Postings;
import io.tidemark.index.keyword.postings.PostingsEncoder;
import io.tidemark.index.keyword.postings.ShortList;
import io.tidemark.index.keyword.term.TermBatch;
import io.tidemark.index.keyword.term.TermWords;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.FixedBitSet;

/** Writes the records, the slots and the samples that a {@link TermDictionary} reads. */
final class DictionaryWriter {
    // A term is a short list unless it has over MIN + PER_RANGE * rangeCount postings. The directory of 4 bytes a range
    // then
    // adds at most a byte to each.
    private static final int MIN_SHORT_LIST_CAPACITY = 16;
    private static final int SHORT_LIST_POSTINGS_PER_RANGE = 4;

    private static final int BUFFER_BYTES = 32 << 10;
    /** Covers the numbers of a record, and the padding of a short list. */
    private static final int RECORD_OVERHEAD_WORDS = 4;

    private final IndexOutput output;
    private final PostingsEncoder encoder;
    private final int[] rangeStarts;
    private final int rowBits;
    private final Arena arena;
    private final long recordsStart;
    private final BytesRefBuilder buffer = new BytesRefBuilder();

    /** For each term, its hash in the high half and the size of its record in the low half. */
    private final NativeLongList records;

    private int counterCount;

    /** The current term's postings as {@code row << 32 | frequency}, while they can form a short list. */
    private final long[] shortPostings;

    private int postingCount;
    private int maxFrequency;
    private boolean isMapped;

    DictionaryWriter(IndexOutput output, PostingsEncoder encoder, int[] rangeStarts, Arena arena) {
        this.output = output;
        this.encoder = encoder;
        this.rangeStarts = rangeStarts;
        this.arena = arena;
        rowBits = SegmentBlock.computeRowBits(rangeStarts[rangeStarts.length - 1]);
        recordsStart = output.getFilePointer();
        records = new NativeLongList(arena);
        shortPostings = new long[MIN_SHORT_LIST_CAPACITY + SHORT_LIST_POSTINGS_PER_RANGE * (rangeStarts.length - 1)];
    }

    /** Adds postings to the term that {@link #finishTerm} names next. */
    void addPostings(PostingBuffer postings) {
        if (!isMapped) {
            if (postingCount + postings.count <= shortPostings.length && addShortPostings(postings)) {
                postingCount += postings.count;
                return;
            }
            isMapped = true;
            for (int i = 0; i < postingCount; i++) {
                encoder.addPosting((int) (shortPostings[i] >>> Integer.SIZE), (int) shortPostings[i]);
            }
        }
        for (int i = 0; i < postings.count; i++) {
            encoder.addPosting(postings.rows[i], postings.frequencies[i]);
        }
        postingCount += postings.count;
    }

    /** Returns false if a frequency is too high for a short list. */
    private boolean addShortPostings(PostingBuffer postings) {
        for (int i = 0; i < postings.count; i++) {
            shortPostings[postingCount + i] = ((long) postings.rows[i] << Integer.SIZE) | postings.frequencies[i];
            maxFrequency = Math.max(maxFrequency, postings.frequencies[i]);
        }
        return maxFrequency < Postings.SATURATED_FREQUENCY;
    }

    /** Writes the record of a term above all earlier ones, unless it has no postings. */
    void finishTerm(TermWords term) throws IOException {
        if (postingCount == 0) {
            return;
        }
        int start = buffer.length();
        int capacity = start + Long.BYTES * (term.getWordCount() + shortPostings.length + RECORD_OVERHEAD_WORDS);
        if (capacity > buffer.bytes().length) {
            buffer.grow(capacity);
        }
        byte[] bytes = buffer.bytes();
        int end = writeTerm(term, bytes, start);
        if (isMapped) {
            end = writeNumber(
                    ((long) postingCount << TermDictionary.FORM_BITS) | TermDictionary.MAPPED_FORM, bytes, end);
            buffer.setLength(writeNumber(counterCount++, bytes, end));
            encoder.writePostings(rangeStarts, buffer);
        } else {
            int frequencyBits = ShortList.computeFrequencyBits(maxFrequency);
            end = writeNumber(((long) postingCount << TermDictionary.FORM_BITS) | frequencyBits, bytes, end);
            if (postingCount > 1) {
                Arrays.sort(shortPostings, 0, postingCount);
            }
            buffer.setLength(ShortList.writeList(shortPostings, postingCount, rowBits, frequencyBits, bytes, end));
        }
        records.add(((long) term.computeHash(TermBatch.PROCESS_HASH_SEED) << Integer.SIZE) | (buffer.length() - start));
        postingCount = 0;
        maxFrequency = 0;
        isMapped = false;
        if (buffer.length() >= BUFFER_BYTES) {
            flushBuffer();
        }
    }

    void flushBuffer() throws IOException {
        output.writeBytes(buffer.bytes(), buffer.length());
        buffer.clear();
    }

    /** Follows the last record and {@link #flushBuffer}. Returns the number of slots. */
    int writeSlots() throws IOException {
        int slotCount = SlotFormat.computeSlotCount(records.size());
        int offsetBits = SlotFormat.computeOffsetBits(output.getFilePointer() - recordsStart);
        int slotBytes = SlotFormat.computeSlotBytes(offsetBits);
        long tableBytes = (long) slotBytes * slotCount;
        MemorySegment table = arena.allocate(tableBytes + Long.BYTES);
        // Probing this bitmap, which fits in the CPU cache, keeps the table's cache misses out of the branches.
        FixedBitSet usedSlots = new FixedBitSet(slotCount);
        long recordOffset = 0;
        for (int term = 0; term < records.size(); term++) {
            long record = records.get(term);
            int hash = (int) (record >>> Integer.SIZE);
            int slot = TermBatch.getFirstSlot(hash, slotCount);
            while (usedSlots.getAndSet(slot)) {
                slot = TermBatch.getNextSlot(slot, slotCount);
            }
            long offset = (long) slotBytes * slot;
            table.set(
                    Columns.LONG,
                    offset,
                    table.get(Columns.LONG, offset) | SlotFormat.createTag(hash, offsetBits) | (recordOffset + 1));
            recordOffset += (int) record;
        }
        for (long offset = 0; offset < tableBytes; offset += BUFFER_BYTES) {
            Columns.copyBytes(table, offset, Math.min(tableBytes, offset + BUFFER_BYTES), buffer);
            flushBuffer();
        }
        return slotCount;
    }

    void writeSamples() throws IOException {
        long[] samples = new long[Math.ceilDiv(records.size(), TermDictionary.SAMPLE_INTERVAL)];
        long recordOffset = 0;
        for (int term = 0; term < records.size(); term++) {
            if (term % TermDictionary.SAMPLE_INTERVAL == 0) {
                samples[term / TermDictionary.SAMPLE_INTERVAL] = recordOffset;
            }
            recordOffset += (int) records.get(term);
        }
        PackedColumn.writeColumn(samples.length, sample -> samples[sample], /* isAscending= */ true, output);
    }

    /** Returns the end offset, as {@link #writeNumber} does. */
    private static int writeTerm(TermWords term, byte[] bytes, int offset) {
        int start = writeNumber(term.getByteCount(), bytes, offset);
        for (int i = 0; i < term.getWordCount(); i++) {
            BitUtil.VH_LE_LONG.set(bytes, start + Long.BYTES * i, term.getWord(i));
        }
        return start + term.getByteCount();
    }

    private static int writeNumber(long value, byte[] bytes, int offset) {
        int end = offset;
        long remaining = value;
        for (; remaining >= 0x80; remaining >>>= 7) {
            bytes[end++] = (byte) (remaining | 0x80);
        }
        bytes[end] = (byte) remaining;
        return end + 1;
    }
}
