package io.tidemark.index.segment;

import java.io.IOException;
import java.nio.file.Path;

/** A read of a local segment file failed. Unlike a corrupt file, it may be intact, and may be its object's last copy. */
public final class UnreadableFileException extends IOException {
    private static final long serialVersionUID = 1;

    private final String file;

    UnreadableFileException(Path file, IOException cause) {
        super("Cannot read segment file " + file + ": " + cause.getMessage(), cause);
        this.file = file.toString();
    }

    public Path getFile() {
        return Path.of(file);
    }
}
