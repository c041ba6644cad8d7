package io.tidemark.cli.bulk;

import io.tidemark.api.proto.LoadStatus;
import java.io.IOException;

/** The rows of a bulk load, as one worker sees them. */
public interface LoadInput {
    /** Adds all rows of one input to {@code shuffle}. A repeated call must add the same rows. */
    void readRows(int inputIndex, Shuffle shuffle) throws IOException, InterruptedException;

    /** Identifies the content of the worker's own input, so that two workers cannot give one index different rows. */
    default long getFingerprint() {
        return 0;
    }

    /** Returns about the size of all rows, or 0 if it is unknown. A single worker keeps them on its disk if they fit. */
    default long estimateSizeBytes() {
        return 0;
    }

    /** Returns true if {@link #readRows} accepts the index of any worker, so that a lost one needs no restart. */
    default boolean canReadAllInputs() {
        return false;
    }

    /** Returns true if the rows are those of the collection with the load's name. {@link #preparePublication} must then publish. */
    default boolean isReindex() {
        return false;
    }

    /** Runs once the readers serve the hidden collection. An exception ends the load without a publication. */
    default void preparePublication(LoadStatus status) throws IOException, InterruptedException {}
}
