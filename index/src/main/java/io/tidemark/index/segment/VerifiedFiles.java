package io.tidemark.index.segment;

import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.io.BlockChecksums;
import io.tidemark.index.spi.IndexComponent;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Keeps the block checksums of files from their verification, which needs no lock, until they are opened. Confined to one thread. */
public final class VerifiedFiles implements AutoCloseable {

    @SuppressWarnings("MustBeClosedChecker") // Closed with this object.
    private final Arena arena = Arena.ofConfined();

    private final Map<Path, BlockChecksums> checksumsByPath = new HashMap<>();

    /** As {@link SegmentFiles#verifyFiles}, but skips the files that it has verified before. */
    public void verifySegment(Path directory, SegmentInfo segment, List<IndexComponent<?>> components)
            throws IOException {
        for (SegmentFile file : SegmentFiles.listRequiredFiles(segment, components)) {
            Path path = directory.resolve(SegmentFiles.getFileName(segment, file));
            if (!checksumsByPath.containsKey(path)) {
                BlockChecksums checksums = new BlockChecksums(file.getSizeBytes(), arena);
                SegmentFiles.verifyRequiredFile(path, file, checksums::addChunk);
                checksumsByPath.put(path, checksums);
            }
        }
    }

    BlockChecksums getChecksums(Path path) {
        return Objects.requireNonNull(checksumsByPath.get(path), path::toString);
    }

    @Override
    public void close() {
        arena.close();
    }
}
