package io.tidemark.index.vector.store;

import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import static io.tidemark.index.vector.kernel.PlaneKernels.BLOCK_SLOT_COUNT;
import java.io.IOException;
import org.apache.lucene.store.IndexOutput;
import io.tidemark.index.spi.IndexComponent.Input;
import java.util.function.IntUnaryOperator;
import java.util.List;
import java.lang.foreign.MemorySegment;
import io.tidemark.index.memory.Prefetcher;
import io.tidemark.index.spi.Rows;
import java.util.function.ToIntFunction;
import java.lang.foreign.ValueLayout;
import io.tidemark.index.vector.code.VectorSpace;

/**
 * Writes the body that {@link SegmentTables} reads. A large collection, or one with client vectors, gets its own table. Adjacent other
 * collections share one, so that a small collection costs no padding.
 */
public final class VectorFileWriter {
    private final MergeInputs inputs;
    private final IndexOutput output;
    private final Arena arena;

    private record TablePlan(VectorSpace space, int startRow, int rowCount, boolean isListOrdered) {
        boolean isShareable() {
            return space.isEmbedding() && !isListOrdered;
        }
    }

    private VectorFileWriter(MergeInputs inputs, IndexOutput output, Arena arena) {
        this.inputs = inputs;
        this.output = output;
        this.arena = arena;
    }

    /** @param minListRowCounts a collection with at least this many rows is written in list order */
    public static void writeBody(
            Rows rows, List<? extends Input<? extends TableFinder>> inputs, ToIntFunction<VectorSpace> minListRowCounts, IndexOutput output)
            throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            VectorFileWriter writer = new VectorFileWriter(new MergeInputs(rows, inputs, arena), output, arena);
            List<TablePlan> plans = writer.planTables(rows, minListRowCounts);
            for (TablePlan plan : plans) {
                writer.writeTable(plan);
            }
            for (TablePlan plan : plans) {
                output.writeInt(plan.rowCount());
                output.writeInt(plan.space().clientDimensionCount());
                output.writeInt(plan.isListOrdered() ? 1 : 0);
            }
            output.writeInt(plans.size());
        }
    }

    private List<TablePlan> planTables(Rows rows, ToIntFunction<VectorSpace> minListRowCounts) {
        List<TablePlan> plans = new ArrayList<>();
        for (int row = 0; row < rows.getRowCount(); ) {
            int rowCount = rows.getRange(rows.getCollectionId(row)).getRowCount();
            VectorSpace space = inputs.getSpace(row);
            TablePlan plan = new TablePlan(space, row, rowCount, rowCount >= minListRowCounts.applyAsInt(space));
            if (plan.isShareable() && !plans.isEmpty() && plans.getLast().isShareable()) {
                TablePlan previous = plans.removeLast();
                plan = new TablePlan(space, previous.startRow(), previous.rowCount() + rowCount, false);
            }
            plans.add(plan);
            row += rowCount;
        }
        return plans;
    }

    private void writeTable(TablePlan plan) throws IOException {
        writeRecords(plan);
        output.alignFilePointer(Prefetcher.LINE_BYTES);
        char[] recordLists = new char[plan.rowCount()];
        for (int record = 0; record < recordLists.length; record++) {
            recordLists[record] = inputs.getList(plan.startRow() + record);
        }
        if (plan.isListOrdered()) {
            int[] slotRecords = ListOrder.sortRecords(recordLists);
            writeCodes(plan, slot -> slotRecords[slot]);
            ListOrder.writeOrder(recordLists, slotRecords, output);
        } else {
            writeCodes(plan, slot -> slot);
            for (char list : recordLists) {
                output.writeShort((short) list);
            }
        }
        output.alignFilePointer(Prefetcher.LINE_BYTES);
    }

    private void writeRecords(TablePlan plan) throws IOException {
        int recordBytes = plan.space().getRecordBytes();
        byte[] buffer = new byte[Math.min(Long.SIZE, plan.rowCount()) * recordBytes];
        for (int first = 0; first < plan.rowCount(); first += Long.SIZE) {
            int count = Math.min(Long.SIZE, plan.rowCount() - first);
            for (int i = 0; i < count; i++) {
                inputs.readRecord(plan.startRow() + first + i, recordBytes, buffer, i * recordBytes);
            }
            output.writeBytes(buffer, count * recordBytes);
        }
    }

    private void writeCodes(TablePlan plan, IntUnaryOperator slotRecords) throws IOException {
        int blockSlotCount = Math.min(BLOCK_SLOT_COUNT, plan.rowCount());
        byte[] buffer = new byte[(int) CodeMatrix.computeSizeBytes(plan.space(), blockSlotCount)];
        // Native like every other matrix, so that its accesses see one class of segment.
        CodeMatrix block = CodeMatrix.wrapMemory(arena.allocate(buffer.length), plan.space(), blockSlotCount);
        long[] words = new long[Long.SIZE];
        for (int blockStart = 0; blockStart < plan.rowCount(); blockStart += BLOCK_SLOT_COUNT) {
            for (int offset = 0; offset < blockSlotCount; offset += Long.SIZE) {
                int count = Math.clamp(plan.rowCount() - blockStart - offset, 0, Long.SIZE);
                for (int word = 0; word < block.wordCount(); word++) {
                    for (int i = 0; i < count; i++) {
                        int row = plan.startRow() + slotRecords.applyAsInt(blockStart + offset + i);
                        words[i] = inputs.getCodeWord(row, block.wordCount(), word);
                    }
                    Arrays.fill(words, count, Long.SIZE, 0);
                    block.writeWords(offset, word, words);
                }
            }
            MemorySegment.copy(block.memory(), ValueLayout.JAVA_BYTE, 0, buffer, 0, buffer.length);
            output.writeBytes(buffer, block.getBlockBytes());
        }
        output.writeBytes(buffer, block.getBlockBytes(), buffer.length - block.getBlockBytes());
    }
}
