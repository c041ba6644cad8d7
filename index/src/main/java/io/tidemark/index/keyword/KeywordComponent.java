package io.tidemark.index.keyword;

import com.google.common.base.Preconditions;
import io.tidemark.index.keyword.segment.KeywordFile;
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
        return 3;
    }

    @Override
    public Head<KeywordIndex> createHead(Rows rows) {
        return new HeadIndex(rows);
    }

    @Override
    public void writeSegment(Rows rows, List<Input<KeywordIndex>> inputs, IndexOutput output) throws IOException {
        KeywordFile.writeFile(
                rows,
                inputs.stream()
                        .map(input -> new Input<KeywordFile.BlockSource>(input.index()::listBlocks, input.rowMap()))
                        .toList(),
                output);
    }

    @Override
    public void processEndedRows(KeywordIndex index, long collectionId) {
        index.processEndedRows(collectionId);
    }

    @Override
    @SuppressWarnings("restricted")
    public KeywordIndex openSegment(Rows rows, MemorySegment body) throws IOException {
        Preconditions.checkArgument(body.isNative(), "The body of a keyword file must be in native memory");
        // The caller keeps the file mapped while it is in use, so no access needs to load the arena's state.
        SegmentIndex index =
                new SegmentIndex(rows, MemorySegment.ofAddress(body.address()).reinterpret(body.byteSize()));
        index.prepareLargeBlocks();
        return index;
    }
}
