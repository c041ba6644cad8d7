package io.tidemark.index.keyword;

import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.spi.IndexComponent.Head;
import io.tidemark.index.spi.IndexComponent.Input;
import io.tidemark.index.spi.Rows;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.apache.lucene.store.IndexOutput;

/** Creates, writes and opens keyword indexes. */
public final class KeywordComponent implements IndexComponent<KeywordIndex> {
    public static final KeywordComponent INSTANCE = new KeywordComponent();

    private KeywordComponent() {}

    @Override
    public String getFileExtension() {
        return "keyword";
    }

    @Override
    public int getFormatVersion() {
        return 2;
    }

    @Override
    public int getMinFormatVersion() {
        return 1;
    }

    @Override
    public Head<KeywordIndex> createHead(Rows rows) {
        return new HeadIndex(rows);
    }

    @Override
    public void writeSegment(Rows rows, List<Input<KeywordIndex>> inputs, IndexOutput output) throws IOException {
        new SegmentWriter(inputs, output).writeRows(rows);
    }

    @Override
    public void processEndedRows(KeywordIndex index, long collectionId) {
        index.subtractEndedRows(collectionId);
    }

    @Override
    @SuppressWarnings("restricted")
    public KeywordIndex openSegment(Rows rows, MemorySegment body) throws IOException {
        // The caller keeps the file mapped while it is in use, so no access needs to load the arena's state.
        SegmentIndex index =
                new SegmentIndex(rows, MemorySegment.ofAddress(body.address()).reinterpret(body.byteSize()));
        index.subtractEndedRows();
        return index;
    }
}
