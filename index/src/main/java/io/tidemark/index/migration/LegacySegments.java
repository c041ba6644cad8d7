package io.tidemark.index.migration;

import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.SegmentFiles;
import io.tidemark.index.spi.IndexComponent;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;

/** Recognizes and decodes the segments of release 0.3.0. */
public final class LegacySegments {
    private static final int ROWS_FORMAT_VERSION = 3;
    private static final int TEXT_FORMAT_VERSION = 2;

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
        MemorySegment rowsBody =
                SegmentFiles.mapBody(directory, segment, SegmentObject.ROWS_EXTENSION, ROWS_FORMAT_VERSION, arena);
        LegacyTextFile text = components.isEmpty() || segment.getRowCount() == 0
                ? null
                : new LegacyTextFile(SegmentFiles.mapBody(directory, segment, "text", TEXT_FORMAT_VERSION, arena));
        return new LegacyRowsFile(rowsBody, arena).decodeMutations(text);
    }
}
