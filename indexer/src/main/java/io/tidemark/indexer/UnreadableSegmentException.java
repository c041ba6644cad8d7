package io.tidemark.indexer;

import java.io.IOException;

/** A flush cannot open a segment against which it must resolve patches or versions. */
final class UnreadableSegmentException extends IOException {
    private static final long serialVersionUID = 1;

    UnreadableSegmentException(String segmentName, IOException cause) {
        super("Cannot read segment " + segmentName + ": " + cause, cause);
    }
}
