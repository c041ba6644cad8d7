package io.tidemark.index.keyword;

import io.tidemark.index.spi.IndexComponent;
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
    public KeywordIndex openSegment(Rows rows, MemorySegment body) {
        SegmentIndex index = new SegmentIndex(rows, body);
        index.subtractEndedRows();
        return index;
    }
}
