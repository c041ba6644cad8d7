package io.tidemark.index.vector;

import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.spi.Rows;
import io.tidemark.index.vector.store.SegmentTables;
import io.tidemark.index.vector.store.VectorFileWriter;
import io.tidemark.index.work.TaskRunner;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.apache.lucene.store.IndexOutput;

/** Builds and opens vector indexes. A row is embedded and encoded in a head; seals and merges copy its vector and codes. */
public final class VectorComponent implements IndexComponent<VectorIndex> {
    /** List order slows a search without lists by about 12%, so partitions of the recommended 500,000 documents must not get it. */
    public static final VectorComponent INSTANCE = new VectorComponent(/* minListRowCount= */ 700_000);

    private final int minListRowCount;

    /** @param minListRowCount a collection with this many rows in a segment has its codes in list order */
    public VectorComponent(int minListRowCount) {
        this.minListRowCount = minListRowCount;
    }

    @Override
    public String getFileExtension() {
        return "vec";
    }

    /** The version covers the layout, the rotation, the codes and the lists. */
    @Override
    public int getFormatVersion() {
        return 5;
    }

    @Override
    public Head<VectorIndex> createHead(Rows rows) {
        return new VectorHead();
    }

    @Override
    public void writeSegment(Rows rows, List<Input<VectorIndex>> inputs, IndexOutput output) throws IOException {
        writeSegment(rows, inputs, output, TaskRunner.SERIAL);
    }

    @Override
    public void writeSegment(Rows rows, List<Input<VectorIndex>> inputs, IndexOutput output, TaskRunner runner)
            throws IOException {
        VectorFileWriter.writeBody(rows, inputs, minListRowCount, output, runner);
    }

    @Override
    public VectorIndex openSegment(Rows rows, MemorySegment body) {
        return new SegmentTables(body)::findTable;
    }
}
