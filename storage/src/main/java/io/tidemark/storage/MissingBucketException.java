package io.tidemark.storage;

import java.io.IOException;

/** The server answered that the store's bucket does not exist. */
public final class MissingBucketException extends IOException {
    private static final long serialVersionUID = 1;

    MissingBucketException(String message, Throwable cause) {
        super(message, cause);
    }
}
