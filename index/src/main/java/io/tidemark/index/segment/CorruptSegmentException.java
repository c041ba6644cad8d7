package io.tidemark.index.segment;

import java.io.IOException;
import java.nio.file.Path;

/** A segment file is missing, truncated or damaged. The caller deletes {@link #getFile()} and downloads it again. */
public final class CorruptSegmentException extends IOException {
    private static final long serialVersionUID = 1;

    private final String file;
    private final String reason;

    CorruptSegmentException(Path file, String reason) {
        super("Segment file " + file + " is corrupt: " + reason);
        this.file = file.toString();
        this.reason = reason;
    }

    /** For a file that has the right checksum but cannot be parsed. */
    CorruptSegmentException(Path file, Exception cause) {
        this(file, "its content is malformed (" + cause + ")");
        initCause(cause);
    }

    public String getReason() {
        return reason;
    }

    public Path getFile() {
        return Path.of(file);
    }
}
