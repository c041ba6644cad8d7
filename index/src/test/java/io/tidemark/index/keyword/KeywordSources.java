package io.tidemark.index.keyword;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Operation;
import io.tidemark.index.io.NativeIntArray;
import io.tidemark.index.io.ResidentContent;
import io.tidemark.index.spi.FakeRows;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.spi.PartitionSources.Source;
import io.tidemark.index.spi.Rows;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.ByteBuffersIndexOutput;

/** Builds keyword heads and segments over {@link FakeRows}. */
final class KeywordSources {
    private KeywordSources() {}

    static Source<KeywordIndex> createHead(List<Version> versions) {
        return createHead(versions, ByteString::copyFromUtf8);
    }

    static Source<KeywordIndex> createHead(List<Version> versions, Function<String, ByteString> textEncoder) {
        FakeRows rows = new FakeRows(
                versions.stream()
                        .sorted(Comparator.comparingLong(Version::commitTs))
                        .toList(),
                true);
        IndexComponent.Head<KeywordIndex> head = KeywordComponent.INSTANCE.createHead(rows);
        streamVersions(rows)
                .forEach(version -> head.appendRow(
                        version.collectionId(),
                        Operation.newBuilder()
                                .setText(textEncoder.apply(version.text()))
                                .build()));
        return new Source<>(rows, head.getIndex());
    }

    static Source<KeywordIndex> writeSegment(List<Source<KeywordIndex>> sources, Predicate<Version> isRetained)
            throws IOException {
        List<Version> versions = sources.stream()
                .flatMap(source -> streamVersions(source.rows()))
                .filter(isRetained)
                .sorted(Comparator.comparingLong(Version::collectionId)
                        .thenComparing(Version::id, ByteString.unsignedLexicographicalComparator()))
                .toList();
        Map<ByteString, Integer> newRows = new HashMap<>();
        versions.forEach(version -> newRows.put(version.id(), newRows.size()));
        List<IndexComponent.Input<KeywordIndex>> inputs = new ArrayList<>();
        for (Source<KeywordIndex> source : sources) {
            int[] rowMap = streamVersions(source.rows())
                    .mapToInt(version -> newRows.getOrDefault(version.id(), -1))
                    .toArray();
            inputs.add(new IndexComponent.Input<>(source.index(), NativeIntArray.copyOf(rowMap, Arena.ofAuto())));
        }
        FakeRows rows = new FakeRows(versions, false);
        ByteBuffersDataOutput bytes = new ByteBuffersDataOutput();
        try (ByteBuffersIndexOutput output = new ByteBuffersIndexOutput(bytes, "test", "test")) {
            KeywordComponent.INSTANCE.writeSegment(rows, inputs, output);
        }
        MemorySegment body = ResidentContent.openBytes(bytes.toArrayCopy());
        return new Source<>(rows, KeywordComponent.INSTANCE.openSegment(rows, body));
    }

    private static Stream<Version> streamVersions(Rows rows) {
        return ((FakeRows) rows).versions.stream().map(Version.class::cast);
    }
}
