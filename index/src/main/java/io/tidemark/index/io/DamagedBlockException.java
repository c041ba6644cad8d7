package io.tidemark.index.io;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;

/** A block of an open file has changed or is unreadable. Another replica can answer, and so can this one after a reload. */
public final class DamagedBlockException extends TidemarkException {
    private static final long serialVersionUID = 1;

    DamagedBlockException(String fileName, long offset) {
        super(ErrorCode.UNAVAILABLE, "The local copy of " + fileName + " is damaged in the block at offset " + offset);
    }
}
