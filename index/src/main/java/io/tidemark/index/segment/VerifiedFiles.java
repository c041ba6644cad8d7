package io.tidemark.index.segment;

import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.io.BlockChecksums;
import io.tidemark.index.io.DamagedBlockException;
import io.tidemark.index.io.ResidentFile;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.stored.StoredTextComponent;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Verifies, opens and preloads the files of segments, which needs no lock, and keeps them for {@link Segment}. Confined to one thread. */
public final class VerifiedFiles implements AutoCloseable {
    /** A search reads little of the stored text, so that leaves memory for the other files of later segments. */
    private static final double TEXT_BUDGET_SHARE = 0.5;

    private final boolean isPreloading;
    /** By the path of the files without an extension. */
    private final Map<Path, OpenFiles> filesBySegment = new HashMap<>();

    /** Closing {@code arena} closes the files. */
    record OpenFiles(Arena arena, Map<Path, ResidentFile> filesByPath) {}

    public VerifiedFiles() {
        this(/* isPreloading= */ true);
    }

    VerifiedFiles(boolean isPreloading) {
        this.isPreloading = isPreloading;
    }

    /** As {@link SegmentFiles#verifyFiles}, but skips a segment that it has. */
    @SuppressWarnings("MustBeClosedChecker") // Closed with this object, or by the caller of takeFiles.
    public void verifySegment(Path directory, SegmentInfo segment, List<IndexComponent<?>> components)
            throws IOException {
        Path key = directory.resolve(segment.getName());
        if (filesBySegment.containsKey(key)) {
            return;
        }
        OpenFiles files = new OpenFiles(Arena.ofShared(), new LinkedHashMap<>());
        try {
            for (SegmentFile file : SegmentFiles.listRequiredFiles(segment, components)) {
                Path path = directory.resolve(SegmentFiles.getFileName(segment, file));
                files.filesByPath().put(path, openFile(path, file, files.arena()));
            }
        } catch (IOException | RuntimeException | Error failure) {
            files.arena().close();
            throw failure;
        }
        filesBySegment.put(key, files);
    }

    private ResidentFile openFile(Path path, SegmentFile file, Arena arena) throws IOException {
        try (Arena scratch = Arena.ofConfined()) {
            BlockChecksums checksums = new BlockChecksums(file.getSizeBytes(), scratch);
            SegmentFiles.verifyRequiredFile(path, file, checksums::addChunk);
            boolean isText = file.getExtension().equals(StoredTextComponent.INSTANCE.getFileExtension());
            return isPreloading
                    ? ResidentFile.openAndPreloadFile(path, checksums, isText ? TEXT_BUDGET_SHARE : 1, arena)
                    : ResidentFile.openFile(path, checksums, arena);
        } catch (NoSuchFileException | DamagedBlockException failure) {
            throw new CorruptSegmentException(path, "it changed after its verification: " + failure);
        }
    }

    /** Verifies the segment if necessary. The caller closes the result's arena. */
    OpenFiles takeFiles(Path directory, SegmentInfo segment, List<IndexComponent<?>> components) throws IOException {
        verifySegment(directory, segment, components);
        return Objects.requireNonNull(filesBySegment.remove(directory.resolve(segment.getName())));
    }

    @Override
    public void close() {
        filesBySegment.values().forEach(files -> files.arena().close());
    }
}
