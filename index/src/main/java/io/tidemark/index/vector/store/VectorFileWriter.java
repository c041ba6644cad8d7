package io.tidemark.index.vector.store;

import static io.tidemark.index.vector.kernel.CodeScanKernels.BLOCK_SLOT_COUNT;

import io.tidemark.index.io.NativeIntArray;
import io.tidemark.index.io.ProtectedRead;
import io.tidemark.index.io.ScratchArena;
import io.tidemark.index.memory.Prefetcher;
import io.tidemark.index.spi.IndexComponent.Input;
import io.tidemark.index.spi.Rows;
import io.tidemark.index.vector.code.VectorSpace;
import io.tidemark.index.work.TaskRunner;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.store.IndexOutput;

/**
 * Writes the body that {@link SegmentTables} reads. A large collection, or one with client vectors, gets its own table. Adjacent other
 * collections share one, so that a small collection costs no padding.
 */
public final class VectorFileWriter {
    private static final int LIST_TASK_ROW_COUNT = 1 << 16;

    private final MergeInputs inputs;
    private final IndexOutput output;

    private record TablePlan(VectorSpace space, int startRow, int rowCount, boolean isListOrdered) {
        boolean isShareable() {
            return space.isEmbedding() && !isListOrdered;
        }
    }

    private VectorFileWriter(MergeInputs inputs, IndexOutput output) {
        this.inputs = inputs;
        this.output = output;
    }

    /** @param minListRowCount a collection with at least this many rows is written in list order */
    public static void writeBody(
            Rows rows,
            List<? extends Input<? extends TableFinder>> inputs,
            int minListRowCount,
            IndexOutput output,
            TaskRunner runner)
            throws IOException {

        List<TablePlan> plans;
        try (Arena arena = ScratchArena.createArena(runner.getThreadCount())) {
            VectorFileWriter writer = new VectorFileWriter(new MergeInputs(rows, inputs, arena), output);
            plans = writer.planTables(rows, minListRowCount);
            for (TablePlan plan : plans) {
                writer.writeTable(plan, arena, runner);
            }
        }
        for (TablePlan plan : plans) {
            output.writeInt(plan.rowCount());
            output.writeInt(plan.space().clientDimensionCount());
            output.writeInt(plan.isListOrdered() ? 1 : 0);
        }
        output.writeInt(plans.size());
    }

    private List<TablePlan> planTables(Rows rows, int minListRowCount) {
        List<TablePlan> plans = new ArrayList<>();
        for (int row = 0; row < rows.getRowCount(); ) {
            int rowCount = rows.getRange(rows.getCollectionId(row)).getRowCount();
            VectorSpace space = inputs.getTable(row).getSpace();
            TablePlan plan = new TablePlan(space, row, rowCount, rowCount >= minListRowCount);
            if (plan.isShareable() && !plans.isEmpty() && plans.getLast().isShareable()) {
                TablePlan previous = plans.removeLast();
                plan = new TablePlan(space, previous.startRow(), previous.rowCount() + rowCount, false);
            }
            plans.add(plan);
            row += rowCount;
        }
        return plans;
    }

    private void writeTable(TablePlan plan, Arena arena, TaskRunner runner) throws IOException {
        writeRecords(plan);
        output.alignFilePointer(Prefetcher.LINE_BYTES);

        NativeIntArray inputSlots = new NativeIntArray(plan.rowCount(), arena);
        for (int record = 0; record < plan.rowCount(); record++) {
            inputSlots.set(record, inputs.findSlot(plan.startRow() + record));
        }
        if (plan.isListOrdered()) {
            NativeIntArray recordLists = new NativeIntArray(plan.rowCount(), arena);
            runner.runTasks(Math.ceilDiv(plan.rowCount(), LIST_TASK_ROW_COUNT), task -> {
                int firstRecord = task * LIST_TASK_ROW_COUNT;
                int endRecord = firstRecord + Math.min(LIST_TASK_ROW_COUNT, plan.rowCount() - firstRecord);
                for (int record = firstRecord; record < endRecord; record++) {
                    recordLists.set(record, inputs.findList(plan.startRow() + record));
                }
            });
            NativeIntArray slotRecords = ListOrder.sortRecords(recordLists, arena);
            writeCodes(plan, inputSlots, slotRecords::get);
            ListOrder.writeOrder(recordLists, slotRecords, output);
        } else {
            writeCodes(plan, inputSlots, slot -> slot);
        }
        output.alignFilePointer(Prefetcher.LINE_BYTES);
    }

    private void writeRecords(TablePlan plan) throws IOException {
        int recordBytes = plan.space().getRecordBytes();
        byte[] buffer = new byte[Math.min(Long.SIZE, plan.rowCount()) * recordBytes];
        for (int first = 0; first < plan.rowCount(); first += Long.SIZE) {
            int count = Math.min(Long.SIZE, plan.rowCount() - first);
            for (int i = 0; i < count; i++) {
                inputs.readRecord(plan.startRow() + first + i, buffer, i * recordBytes);
            }
            output.writeBytes(buffer, count * recordBytes);
        }
    }

    private void writeCodes(TablePlan plan, NativeIntArray inputSlots, IntUnaryOperator slotRecords)
            throws IOException {
        byte[] block = new byte[plan.space().getCodeCount() * BLOCK_SLOT_COUNT];
        for (int firstSlot = 0; firstSlot < plan.rowCount(); firstSlot += BLOCK_SLOT_COUNT) {
            Arrays.fill(block, (byte) 0);
            try (var _ = ProtectedRead.beginRead()) {
                for (int i = 0; i < Math.min(BLOCK_SLOT_COUNT, plan.rowCount() - firstSlot); i++) {
                    int record = slotRecords.applyAsInt(firstSlot + i);
                    VectorTable table = inputs.getTable(plan.startRow() + record);
                    int slot = inputSlots.get(record);
                    table.loadCodes(slot / BLOCK_SLOT_COUNT, 1);
                    table.getCodes().copyCodes(slot, block, i);
                }
            }
            output.writeBytes(block, block.length);
        }
    }
}
