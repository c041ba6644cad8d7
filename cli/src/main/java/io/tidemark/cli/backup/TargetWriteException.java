package io.tidemark.cli.backup;

import java.io.IOException;

/** The backup location has not accepted an intact object or the checkpoint, perhaps because it is full. */
final class TargetWriteException extends IOException {
    private static final long serialVersionUID = 1;

    TargetWriteException(IOException cause) {
        super(cause.getMessage(), cause);
    }
}
