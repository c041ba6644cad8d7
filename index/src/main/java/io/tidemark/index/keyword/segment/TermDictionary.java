package io.tidemark.index.keyword.segment;

import com.google.protobuf.ByteString;
import io.tidemark.index.io.Columns;
import io.tidemark.index.io.MemoryReader;
import io.tidemark.index.io.PackedColumn;
import io.tidemark.index.io.ProtectedRead;
import io.tidemark.index.keyword.block.TermCursor;
import io.tidemark.index.keyword.postings.ArrayPostings;
import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.keyword.postings.MappedPostings;
import io.tidemark.index.keyword.postings.PostingBuffer;
import io.tidemark.index.keyword.postings.Postings;
import io.tidemark.index.keyword.postings.ShortList;
import io.tidemark.index.keyword.postings.UncheckedMemory;
import io.tidemark.index.keyword.term.SimilarWords.TermPattern;
import io.tidemark.index.keyword.term.TermBatch;
import io.tidemark.index.keyword.term.TermWords;
import io.tidemark.index.memory.Prefetcher;
import io.tidemark.index.work.WorkMeter;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the records of a block's terms. A hash table serves whole terms, and samples of the sorted records serve prefixes. A
 * record has these parts, of which the numbers are variable-length, as Lucene's {@code writeVLong} stores them:
 *
 * <pre>
 * number   the term's size in bytes
 * bytes    the term
 * number   rowCount &lt;&lt; 4 | form: the frequencyBits of a {@link ShortList}, or {@link #MAPPED_FORM}
 * then     the short list, or else a number, the counter index, and the {@link MappedPostings}
 * </pre>
 */
final class TermDictionary implements SegmentTerms {
    static final int FORM_BITS = 4;
    static final int MAPPED_FORM = 8;

    /** The offset of one in this many records is sampled. */
    static final int SAMPLE_INTERVAL = 32;

    private final MemorySegment data;
    private final MemoryReader memoryReader;
    private final LengthRange[] ranges;
    private final long hashSeed;
    private final long recordsOffset;
    private final long slotsOffset;
    private final long samplesOffset;
    private final int slotCount;
    private final int offsetBits;
    private final int slotBytes;
    private final long slotMask;
    /** Only for prefetching, because the memory need not be loaded. */
    private final long slotsAddress;

    private final int rowCount;
    /** Guarded by the monitor. */
    private @Nullable SegmentVocabularies vocabularies;

    TermDictionary(MemorySegment data, BlockFooter footer, LengthRange[] ranges, long hashSeed) {
        this.data = data;
        memoryReader = MemoryReader.forMemory(data);
        this.ranges = ranges;
        this.hashSeed = hashSeed;
        recordsOffset = footer.recordsOffset();
        slotsOffset = footer.slotsOffset();
        samplesOffset = footer.samplesOffset();
        slotCount = footer.slotCount();
        Objects.checkFromToIndex(recordsOffset, slotsOffset, data.byteSize());
        offsetBits = SlotFormat.computeOffsetBits(slotsOffset - recordsOffset);
        slotBytes = SlotFormat.computeSlotBytes(offsetBits);
        slotMask = SlotFormat.maskSlot(-1L, offsetBits);
        slotsAddress = UncheckedMemory.getAddress(
                data, slotsOffset, slotBytes * Integer.toUnsignedLong(slotCount) + Prefetcher.LINE_BYTES);
        rowCount = ranges[ranges.length - 1].getEndRow();
    }

    @Override
    public int prefetchFields(int step) {
        return step == 0 ? slotCount : (int) data.byteSize();
    }

    @Override
    public void prefetchSlots(TermBatch keys, Prefetcher prefetcher) {
        int[] hashes = keys.getHashes(hashSeed);
        int checksum = 0;
        for (int term = 0; term < keys.count; term++) {
            long slotAddress = slotsAddress + (long) slotBytes * TermBatch.getFirstSlot(hashes[term], slotCount);
            // Most probe sequences end within four slots.
            checksum += UncheckedMemory.readByte(slotAddress) + UncheckedMemory.readByte(slotAddress + 2 * Long.BYTES);
        }
        prefetcher.keepResult(checksum);
    }

    /** Each of the three loops overlaps the cache misses of all terms. */
    @Override
    public @Nullable Postings[] findTerms(TermBatch keys) {
        int[] hashes = keys.getHashes(hashSeed);
        int[] foundTerms = keys.ordinals;
        long[] records = keys.recordOffsets;
        int foundCount = 0;
        for (int term = 0; term < keys.count; term++) {
            long record = findRecord(hashes[term], null, term);
            foundTerms[foundCount] = term;
            records[foundCount] = record;
            foundCount += (int) (~record >>> 63);
        }
        int checksum = 0;
        for (int i = 0; i < foundCount; i++) {
            long address = slotsAddress + Math.min(0, records[i] - slotsOffset);
            checksum +=
                    UncheckedMemory.readByte(address) + UncheckedMemory.readByte(address + Prefetcher.LINE_BYTES - 1);
        }
        keys.prefetchResult = checksum;
        @Nullable Postings[] postings = new Postings[keys.count];
        for (int i = 0; i < foundCount; i++) {
            int term = foundTerms[i];
            long record = hasTerm(records[i], keys, term) ? records[i] : findRecord(hashes[term], keys, term);
            if (record >= 0) {
                long offset = record + countNumberBytes(keys.byteCounts[term]) + keys.byteCounts[term];
                long header = readNumber(offset);
                postings[term] = (header & MAPPED_FORM) != 0
                        ? readMappedPostings(offset, header)
                        : new ArrayPostings(locateShortList(offset, header), ranges);
            }
        }
        return postings;
    }

    /** Returns the offset of the term's record, or -1. Without {@code keys}, it can be that of another term. */
    private long findRecord(int hash, @Nullable TermBatch keys, int term) {
        long tag = ((long) hash << offsetBits) & slotMask;
        int slot = TermBatch.getFirstSlot(hash, slotCount);
        for (int remaining = slotCount; remaining > 0; remaining--) {
            long value = readWord(slotsOffset + (long) slot * slotBytes) & slotMask;
            if (value == 0) {
                break;
            }
            long record = recordsOffset + (value ^ tag) - 1;
            if ((value ^ tag) >>> offsetBits == 0 && (keys == null || hasTerm(record, keys, term))) {
                return record;
            }
            slot = TermBatch.getNextSlot(slot, slotCount);
        }
        return -1;
    }

    private boolean hasTerm(long record, TermBatch keys, int term) {
        int byteCount = keys.byteCounts[term];
        boolean isEqual = readNumber(record) == byteCount;
        long offset = record + countNumberBytes(byteCount);
        for (int i = 0; isEqual && i < TermBatch.countWords(byteCount); i++) {
            isEqual = (readWord(offset + (long) Long.BYTES * i) & TermBatch.createWordMask(byteCount, i))
                    == keys.getWord(term, i);
        }
        return isEqual;
    }

    private ShortList locateShortList(long headerOffset, long header) {
        return new ShortList(
                memoryReader,
                data,
                headerOffset + countNumberBytes(header),
                getPostingCount(header),
                SegmentBlock.computeRowBits(rowCount),
                (int) header & (MAPPED_FORM - 1));
    }

    /** The result is valid within the thread's {@link ProtectedRead}. */
    private MappedPostings readMappedPostings(long headerOffset, long header) {
        long offset = headerOffset + countNumberBytes(header);
        // The index sizes an array, and a valid one is below the number of earlier bytes.
        int counterIndex = Math.toIntExact(Objects.checkIndex(readNumber(offset), offset - recordsOffset));
        long start = offset + countNumberBytes(counterIndex);
        // The constructor reads the directory, which has the size of the rest.
        memoryReader.loadRange(data, start, (long) Integer.BYTES * ranges.length);
        MappedPostings postings = new MappedPostings(data, start, getPostingCount(header), counterIndex, ranges);
        memoryReader.loadRange(data, start, postings.readEndOffset(memoryReader) - start);
        return postings;
    }

    private int getPostingCount(long header) {
        return (int) Objects.checkIndex(header >>> FORM_BITS, rowCount + 1L);
    }

    private long readWord(long offset) {
        return memoryReader.readLong(data, offset);
    }

    private long readNumber(long offset) {
        long word = readWord(offset);
        long value = word & 0x7F;
        for (int shift = 7; (word & 0x80) != 0; shift += 7) {
            word >>>= Byte.SIZE;
            value |= (word & 0x7F) << shift;
        }
        return value;
    }

    private static int countNumberBytes(long value) {
        return (Long.SIZE + 6 - Long.numberOfLeadingZeros(value | 1)) / 7;
    }

    /** Copies the term of the record, and returns the offset after it. */
    private long readTerm(long record, TermWords term) {
        long byteCount = readNumber(record);
        long start = record + countNumberBytes(byteCount);
        Objects.checkFromIndexSize(start, byteCount, slotsOffset);
        term.resize(Math.toIntExact(byteCount));
        for (int i = 0; i < term.getWordCount(); i++) {
            term.setWord(i, readWord(start + (long) Long.BYTES * i));
        }
        return start + byteCount;
    }

    @Override
    public void visitSimilarTerms(List<TermPattern> patterns, Consumer<List<ByteString>> visitor) {
        getVocabularies().visitSimilarTerms(patterns, visitor);
    }

    private synchronized SegmentVocabularies getVocabularies() {
        if (vocabularies == null) {
            vocabularies = new SegmentVocabularies(this);
        }
        return vocabularies;
    }

    private PackedColumn openSamples() {
        return PackedColumn.openColumn(data.asSlice(samplesOffset));
    }

    int countSamples() {
        return openSamples().size();
    }

    /** Returns a cursor that starts at term {@code sample * SAMPLE_INTERVAL}. */
    TermCursor iterateFromSample(int sample) {
        return new RecordCursor(recordsOffset + openSamples().getLong(sample));
    }

    @Override
    public TermCursor iterateTerms() {
        return new RecordCursor(recordsOffset);
    }

    /** Returns a cursor that reaches the first term from {@code prefix} within {@link #SAMPLE_INTERVAL} terms. */
    private RecordCursor seekSample(TermWords prefix) {
        TermWords term = new TermWords();
        PackedColumn samples = openSamples();
        int laterSample = Columns.findFirst(0, samples.size(), sample -> {
            readTerm(recordsOffset + samples.getLong(sample), term);
            return term.compareBytes(prefix) > 0;
        });
        return new RecordCursor(recordsOffset + (laterSample == 0 ? 0 : samples.getLong(laterSample - 1)));
    }

    @Override
    public int[] listNonAsciiInitials() {
        return IntStream.iterate(findNextInitial(Byte.MAX_VALUE), initial -> initial >= 0, this::findNextInitial)
                .toArray();
    }

    /** Returns the lowest first code point of a term that is above {@code initial}, or -1. */
    private int findNextInitial(int initial) {
        // UTF-8 has no byte 0xFF, so this key follows every term that starts with initial.
        ByteString key = ByteString.copyFromUtf8(Character.toString(initial)).concat(ByteString.fromHex("FF"));
        RecordCursor cursor = seekSample(TermWords.copyOf(key));
        TermWords term = new TermWords();
        while (cursor.advanceTerm(term)) {
            int nextInitial = TermWords.decodeInitial(term.getWord(0));
            if (nextInitial > initial) {
                return nextInitial;
            }
        }
        return -1;
    }

    @Override
    public int addPrefixRows(ByteString prefixBytes, FixedBitSet bits) {
        TermWords prefix = TermWords.copyOf(prefixBytes);
        TermWords term = new TermWords();
        RecordCursor cursor = seekSample(prefix);
        PostingBuffer buffer = new PostingBuffer();
        int termCount = 0;
        while (cursor.advanceTerm(term)) {
            if (term.hasPrefix(prefix)) {
                cursor.addRows(buffer, bits);
                termCount++;
                WorkMeter.recordWork(WorkMeter.UNITS_PER_LOOKUP + getPostingCount(cursor.header));
            } else if (term.compareBytes(prefix) > 0) {
                break;
            }
        }
        return termCount;
    }

    /** Each call has its own {@link ProtectedRead}, so that a merge does not delay eviction. */
    private final class RecordCursor implements TermCursor {
        private long nextRecord;
        private long headerOffset;
        private long header;

        RecordCursor(long firstRecord) {
            nextRecord = firstRecord;
        }

        @Override
        public boolean advanceTerm(TermWords term) {
            if (nextRecord >= slotsOffset) {
                return false;
            }
            headerOffset = readTerm(nextRecord, term);
            header = readNumber(headerOffset);
            if ((header & MAPPED_FORM) == 0) {
                nextRecord = locateShortList(headerOffset, header).getEndOffset();
            } else {
                try (var _ = ProtectedRead.beginRead()) {
                    nextRecord = readMappedPostings(headerOffset, header).readEndOffset(memoryReader);
                }
            }
            return true;
        }

        @Override
        public void visitPostings(PostingBuffer buffer, Consumer<PostingBuffer> consumer) {
            if ((header & MAPPED_FORM) == 0) {
                locateShortList(headerOffset, header).readPostings(buffer);
                consumer.accept(buffer);
                return;
            }
            try (var _ = ProtectedRead.beginRead()) {
                MappedPostings postings = readMappedPostings(headerOffset, header);
                for (LengthRange range : ranges) {
                    if (postings.getMaxFrequency(range) > 0) {
                        postings.readPostings(range, buffer);
                        consumer.accept(buffer);
                    }
                }
            }
        }

        void addRows(PostingBuffer buffer, FixedBitSet bits) {
            if ((header & MAPPED_FORM) == 0) {
                locateShortList(headerOffset, header).readPostings(buffer);
                for (int i = 0; i < buffer.count; i++) {
                    bits.set(buffer.rows[i]);
                }
                return;
            }
            try (var _ = ProtectedRead.beginRead()) {
                MappedPostings postings = readMappedPostings(headerOffset, header);
                for (LengthRange range : ranges) {
                    postings.addRows(range, bits.getBits());
                }
            }
        }
    }
}
