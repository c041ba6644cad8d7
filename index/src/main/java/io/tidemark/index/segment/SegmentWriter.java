package io.tidemark.index.segment;

import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.spi.IndexComponent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Writes segments into one local directory. Thread-safe. An indexer passes all components: keyword, vector and {@code
 * StoredTextComponent}.
 *
 * <p>Each method returns the segments to add to the manifest: at most one named {@code name} and at most one history
 * segment named {@code name + "-history"}; none if nothing is left. Their files are {@link SegmentFiles#getFileName} in
 * the directory, and the caller uploads and deletes them. A failed call leaves no file.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class SegmentWriter {
    public SegmentWriter(Path directory, List<IndexComponent<?>> components) {}

    /** Writes one partition's {@code mutations}, which are all of those in (afterTs, throughTs], in commit order. */
    public List<SegmentInfo> flushMutations(
            String name, List<Mutation> mutations, long afterTs, long throughTs, Retention retention)
            throws IOException {
        throw new UnsupportedOperationException();
    }

    /** Merges segments whose files are in the directory; throws {@link CorruptSegmentException} for a damaged input. */
    public List<SegmentInfo> mergeSegments(String name, MergePolicy.Merge merge, Retention retention)
            throws IOException {
        throw new UnsupportedOperationException();
    }
}
