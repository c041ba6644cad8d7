package io.tidemark.index.migration;

import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.SegmentFiles;
import io.tidemark.index.spi.IndexComponent;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.InputStreamDataInput;

/** Recognizes and decodes the segments that release 0.3.0 reads, which include those of 0.1.0 and 0.2.0. */
public final class LegacySegments {
    record VersionedBody(MemorySegment content, int formatVersion) {}

    private LegacySegments() {}

    public static boolean isLegacy(SegmentInfo segment) {
        return segment.getFilesCount() > 0 && segment.getFiles(0).getFormatVersion() == 0;
    }

    public static boolean hasLegacySegment(PartitionManifest manifest) {
        return manifest.getSegmentsList().stream().anyMatch(LegacySegments::isLegacy);
    }

    /**
     * As {@link io.tidemark.index.segment.SegmentDecoder#decodeMutations}. It verifies the files that it reads.
     *
     * @param components the stored text, or none if the text file is lost
     * @param arena holds the files open for the result
     */
    public static Iterator<Mutation> decodeMutations(
            Path directory, SegmentInfo segment, List<IndexComponent<?>> components, Arena arena) throws IOException {
        SegmentFiles.verifyFiles(directory, segment, components);
        VersionedBody rowsBody = mapVersionedBody(
                directory,
                segment,
                SegmentObject.ROWS_EXTENSION,
                LegacyRowsFile.PLAIN_VERSION,
                LegacyRowsFile.PACKED_VERSION,
                arena);
        LegacyTextFile text = components.isEmpty() || segment.getRowCount() == 0
                ? null
                : new LegacyTextFile(
                        mapVersionedBody(
                                directory,
                                segment,
                                "text",
                                LegacyTextFile.PLAIN_VERSION,
                                LegacyTextFile.PACKED_VERSION,
                                arena),
                        segment.getRowCount());
        return new LegacyRowsFile(rowsBody, arena).decodeMutations(text);
    }

    private static VersionedBody mapVersionedBody(
            Path directory, SegmentInfo segment, String extension, int minVersion, int maxVersion, Arena arena)
            throws IOException {
        try (InputStream content =
                Files.newInputStream(directory.resolve(SegmentObject.formatKey(segment.getName(), extension)))) {
            int version = CodecUtil.checkHeader(
                    new InputStreamDataInput(content), "tidemark." + extension, minVersion, maxVersion);
            return new VersionedBody(SegmentFiles.mapBody(directory, segment, extension, version, arena), version);
        }
    }
}
