package io.tidemark.index.vector;

import java.io.IOException;
import io.tidemark.index.spi.IndexComponent;
import org.apache.lucene.store.IndexOutput;
import java.util.List;
import java.lang.foreign.MemorySegment;
import io.tidemark.index.spi.Rows;
import io.tidemark.index.vector.search.SearchRule;
import io.tidemark.index.vector.store.SegmentTables;
import java.util.function.ToIntFunction;
import io.tidemark.index.vector.store.VectorFileWriter;
import io.tidemark.index.vector.code.VectorSpace;

/** Builds and opens vector indexes. A row is embedded and encoded in a head; seals and merges copy its vector, code and list. */
public final class VectorComponent implements IndexComponent<VectorIndex> {
    /** The largest segment of a partition that uses lists normally has more than half of its documents. */
    public static final VectorComponent INSTANCE = new VectorComponent(space -> SearchRule.getMinListDocumentCount(space) / 2);

    private final ToIntFunction<VectorSpace> minListRowCounts;

    /** @param minListRowCounts a collection with this many rows in a segment has its codes in list order */
    VectorComponent(ToIntFunction<VectorSpace> minListRowCounts) {
        this.minListRowCounts = minListRowCounts;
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
        VectorFileWriter.writeBody(rows, inputs, minListRowCounts, output);
    }

    @Override
    public VectorIndex openSegment(Rows rows, MemorySegment body) {
        return new SegmentTables(body)::findTable;
    }
}
