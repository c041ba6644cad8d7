package io.tidemark.index.segment;

import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.io.BlockChecksums;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.stored.StoredTextComponent;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Keeps the block checksums of files from their verification, which needs no lock, until they are mapped. Confined to one thread. */
public final class VerifiedFiles implements AutoCloseable {
    /** 1 KiB. An index is read a few bytes at a time. */
    private static final int INDEX_BLOCK_BITS = 10;

    /** 4 KiB. Text is most of the bytes, and is read a document at a time. */
    private static final int TEXT_BLOCK_BITS = 12;

    @SuppressWarnings("MustBeClosedChecker") // Closed with this object.
    private final Arena arena = Arena.ofConfined();

    private final Map<Path, BlockChecksums> checksumsByPath = new HashMap<>();

    /** As {@link SegmentFiles#verifyFiles}, but skips the files that it has verified before. */
    public void verifySegment(Path directory, SegmentInfo segment, List<IndexComponent<?>> components)
            throws IOException {
        for (SegmentFile file : SegmentFiles.listRequiredFiles(segment, components)) {
            Path path = directory.resolve(SegmentFiles.getFileName(segment, file));
            if (!checksumsByPath.containsKey(path)) {
                boolean isText = file.getExtension().equals(StoredTextComponent.INSTANCE.getFileExtension());
                BlockChecksums checksums =
                        new BlockChecksums(file.getSizeBytes(), isText ? TEXT_BLOCK_BITS : INDEX_BLOCK_BITS, arena);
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
