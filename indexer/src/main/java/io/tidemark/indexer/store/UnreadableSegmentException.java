package io.tidemark.indexer.store;

import java.io.IOException;

/** A flush cannot open a segment against which it must resolve patches or versions. */
public final class UnreadableSegmentException extends IOException {
    private static final long serialVersionUID = 1;

    public UnreadableSegmentException(String segmentName, IOException cause) {
        super("Cannot read segment " + segmentName + ": " + cause, cause);
    }
}
