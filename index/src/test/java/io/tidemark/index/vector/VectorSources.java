package io.tidemark.index.vector;

import io.tidemark.index.io.NativeIntArray;
import io.tidemark.index.io.ResidentContent;
import io.tidemark.index.spi.FakeRows;
import io.tidemark.index.spi.IndexComponent.Input;
import io.tidemark.index.spi.PartitionSources.Source;
import io.tidemark.index.spi.Rows;
import io.tidemark.index.vector.code.VectorSpace;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.OutputStreamIndexOutput;

/** Builds vector heads and segments over {@link FakeRows}. */
final class VectorSources {
    /** One segment has lists for several collections, and others have none. */
    private static final VectorComponent COMPONENT = new VectorComponent(/* minListRowCount= */ 1000);

    private VectorSources() {}

    static Source<VectorIndex> createSource(List<TestDocument> documents, boolean head) {
        List<TestDocument> ordered = head
                ? documents
                : documents.stream()
                        .sorted(Comparator.comparingLong(TestDocument::collectionId)
                                .thenComparingInt(TestDocument::number))
                        .toList();
        VectorHead index = new VectorHead();
        ordered.forEach(
                document -> index.appendRecord(document.collectionId(), VectorSpace.EMBEDDING, document.vector()));
        Rows rows = new FakeRows(ordered, head);
        int[] rowMap = IntStream.range(0, ordered.size()).toArray();
        return new Source<>(
                rows,
                head
                        ? index
                        : writeSegment(
                                rows, List.of(new Input<>(index, NativeIntArray.copyOf(rowMap, Arena.ofAuto())))));
    }

    static VectorIndex writeSegment(Rows rows, List<Input<VectorIndex>> inputs) {
        return openBody(rows, writeBody(rows, inputs));
    }

    static byte[] writeBody(Rows rows, List<Input<VectorIndex>> inputs) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (IndexOutput output = new OutputStreamIndexOutput("test", "test", bytes, 4096)) {
            COMPONENT.writeSegment(rows, inputs, output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    static VectorIndex openBody(Rows rows, byte[] bytes) {
        MemorySegment body = ResidentContent.openBytes(bytes);
        return COMPONENT.openSegment(rows, body);
    }
}
