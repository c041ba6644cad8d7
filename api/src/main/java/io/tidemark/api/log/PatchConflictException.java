package io.tidemark.api.log;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;

/** The record is void, because the writes since the check of its patches may have left no room for them. */
public final class PatchConflictException extends TidemarkException {
    private static final long serialVersionUID = 1;

    public PatchConflictException() {
        super(
                ErrorCode.UNAVAILABLE,
                "The write did not commit: concurrent writes may have taken the documents of 'patches' to their size limit. Retry it");
    }
}
