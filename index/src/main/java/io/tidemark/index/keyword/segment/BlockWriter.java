package io.tidemark.index.keyword.segment;

import io.tidemark.index.attribute.RowRange;
import io.tidemark.index.io.PackedColumn;
import io.tidemark.index.io.ScratchArena;
import io.tidemark.index.keyword.block.Block;
import io.tidemark.index.keyword.postings.PostingBuffer;
import io.tidemark.index.keyword.postings.PostingsEncoder;
import io.tidemark.index.keyword.segment.TermMerger.InputTerms;
import io.tidemark.index.keyword.term.TermWords;
import io.tidemark.index.spi.IndexComponent.Input;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.store.IndexOutput;

/** Writes the {@link SegmentBlock}s of one file. It holds one term's postings at a time. */
final class BlockWriter {
    private final IndexOutput output;
    private final long bodyStart;
    private final PostingsEncoder encoder;
    private final PostingBuffer postings = new PostingBuffer();
    private final TermWords term = new TermWords();

    /** {@code output} is at the start of the file's body. */
    BlockWriter(int maxRowCount, IndexOutput output) {
        this.output = output;
        bodyStart = output.getFilePointer();
        encoder = new PostingsEncoder(maxRowCount);
    }

    /** Writes the block of the new segment's {@code sourceRange}, and returns the offset of its footer. */
    long writeBlock(RowRange sourceRange, List<Input<Block>> inputs) throws IOException {
        try (Arena arena = ScratchArena.createConfined()) {
            int rowCount = sourceRange.getRowCount();
            LengthOrder order = new LengthOrder(sourceRange, inputs, arena);
            long rowsOffset = getOffset();
            PackedColumn.writeColumn(rowCount, order::getRowEntry, /* isAscending= */ false, output);
            long ranksOffset = getOffset();
            PackedColumn.writeColumn(rowCount, order::fromRank, /* isAscending= */ false, output);
            long recordsOffset = getOffset();
            int[] rangeStarts = RangeLayout.splitRows(rowCount, order.getTotalLength(), order::getLength);
            DictionaryWriter dictionary = new DictionaryWriter(output, encoder, rangeStarts, arena);
            mergeTerms(inputs, order, dictionary);
            long slotsOffset = getOffset();
            int slotCount = dictionary.writeSlots();
            long samplesOffset = getOffset();
            dictionary.writeSamples();
            long footerOffset = getOffset();
            new BlockFooter(
                            rowsOffset,
                            ranksOffset,
                            recordsOffset,
                            slotsOffset,
                            samplesOffset,
                            order.getTotalLength(),
                            slotCount,
                            rangeStarts)
                    .writeFooter(output);
            return footerOffset;
        }
    }

    private void mergeTerms(List<Input<Block>> inputs, LengthOrder order, DictionaryWriter dictionary)
            throws IOException {
        List<InputTerms> inputTerms = new ArrayList<>(inputs.size());
        for (Input<Block> input : inputs) {
            int inputIndex = inputTerms.size();
            inputTerms.add(new InputTerms(input.index().iterateTerms(), buffer -> {
                order.mapPostings(inputIndex, buffer);
                dictionary.addPostings(buffer);
            }));
        }
        TermMerger merger = new TermMerger(inputTerms);
        for (InputTerms input = merger.getFirstInput(); input != null; input = merger.getFirstInput()) {
            mergeTerm(merger, input);
            dictionary.finishTerm(term);
        }
        dictionary.flushBuffer();
    }

    /** Visits the postings of the term of {@code firstInput} in all inputs, and leaves its bytes in {@link #term}. */
    private void mergeTerm(TermMerger merger, InputTerms firstInput) {
        term.copyFrom(firstInput.term);
        InputTerms input = firstInput;
        do {
            input.visitPostings(postings);
            merger.advanceFirstInput();
            input = merger.getFirstInput();
        } while (input != null && input.term.compareBytes(term) == 0);
    }

    private long getOffset() {
        return output.getFilePointer() - bodyStart;
    }
}
