package io.tidemark.indexer.store;

import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.keyword.KeywordComponent;
import io.tidemark.index.segment.CorruptSegmentException;
import io.tidemark.index.segment.Segment;
import io.tidemark.index.segment.SegmentFiles;
import io.tidemark.index.segment.UnreadableFileException;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.stored.StoredTextComponent;
import io.tidemark.index.vector.VectorComponent;
import io.tidemark.integrity.VerifiedStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.apache.lucene.util.IOSupplier;

/** The indexer's local segment files, in one directory for each partition. Thread-safe; every method may block. */
public final class SegmentCache {
    public static final List<IndexComponent<?>> COMPONENTS =
            List.of(KeywordComponent.INSTANCE, VectorComponent.INSTANCE, StoredTextComponent.INSTANCE);

    /** With the rows file, these have everything from which the other files are derived. */
    public static final List<IndexComponent<?>> TEXT_COMPONENTS = List.of(StoredTextComponent.INSTANCE);

    private final Path directory;
    private final VerifiedStore store;
    private final Map<Integer, OpenSegments> openSegments = new ConcurrentHashMap<>();

    public SegmentCache(Path directory, VerifiedStore store) {
        this.directory = directory;
        this.store = store;
    }

    public Path getDirectory(int partition) {
        return directory.resolve(Integer.toString(partition));
    }

    /** Returns a segment that the caller closes. */
    public Segment openSegment(int partition, SegmentInfo info, List<IndexComponent<?>> components) throws IOException {
        return readSegments(
                partition,
                List.of(info),
                components,
                () -> Segment.openSegment(getDirectory(partition), info, components));
    }

    /** As {@link #openSegment}, for a flush: the segment stays open for the next one. */
    public Segment acquireSegment(int partition, SegmentInfo info, List<IndexComponent<?>> components)
            throws IOException {
        return getOpenSegments(partition)
                .acquireSegment(info, components, () -> openSegment(partition, info, components));
    }

    /** Runs {@code reader} once the files that {@code components} need are present. */
    public <T> T readSegments(
            int partition, List<SegmentInfo> segments, List<IndexComponent<?>> components, IOSupplier<T> reader)
            throws IOException {
        List<SegmentObject> objects = segments.stream()
                .flatMap(segment -> SegmentFiles.listRequiredFiles(segment, components).stream()
                        .map(file -> new SegmentObject(partition, segment.getName(), file)))
                .toList();
        for (SegmentObject object : objects) {
            store.fetchObject(object, getDirectory(partition), false);
        }
        try {
            try {
                return reader.get();
            } catch (RuntimeException e) {
                // A file that is damaged while it is open can fail to decode.
                for (SegmentInfo segment : segments) {
                    SegmentFiles.verifyFiles(getDirectory(partition), segment, components);
                }
                throw e;
            }
        } catch (CorruptSegmentException e) {
            // The retry of the task downloads it again.
            Files.deleteIfExists(e.getFile());
            retainOpenSegments(partition, List.of());
            throw e;
        } catch (UnreadableFileException e) {
            retainOpenSegments(partition, List.of());
            store.deleteUnreadableCopy(e.getFile(), objects);
            throw e;
        }
    }

    /**
     * Throws unless each copy exists and is valid. A task calls it after reading its inputs: a bit that flipped meanwhile would be in
     * its output, under a valid checksum.
     */
    public void verifyCopies(List<SegmentObject> objects) throws IOException {
        for (SegmentObject object : objects) {
            try {
                VerifiedStore.verifyCopy(object, getDirectory(object.partition()));
            } catch (NoSuchFileException | CorruptSegmentException e) {
                retainOpenSegments(object.partition(), List.of());
                throw e;
            } catch (UnreadableFileException e) {
                retainOpenSegments(object.partition(), List.of());
                store.deleteUnreadableCopy(e.getFile(), List.of(object));
                throw e;
            }
        }
    }

    public void retainFiles(int partition, Predicate<String> isKeyRetained) throws IOException {
        store.getCache(getDirectory(partition)).retainObjects(isKeyRetained);
    }

    /** Closes the partition's other segments, once no flush reads them. */
    public void retainOpenSegments(int partition, List<SegmentInfo> segments) {
        getOpenSegments(partition).retainSegments(segments);
    }

    /** Returns the keys of the files that {@link #acquireSegment} keeps open. */
    public List<String> listOpenKeys(int partition) {
        return getOpenSegments(partition).listOpenKeys();
    }

    public void closeSegments() {
        openSegments.values().forEach(segments -> segments.retainSegments(List.of()));
    }

    private OpenSegments getOpenSegments(int partition) {
        return openSegments.computeIfAbsent(partition, _ -> new OpenSegments());
    }
}
