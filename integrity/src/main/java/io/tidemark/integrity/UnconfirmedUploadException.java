package io.tidemark.integrity;

import java.io.IOException;

/** An object was uploaded to a location that may be a copy of the store. */
final class UnconfirmedUploadException extends IOException {
    private static final long serialVersionUID = 1;

    UnconfirmedUploadException(String key) {
        super("This node's --object-store differs from the indexers' location, so the upload of " + key
                + " counts only once an indexer has read it");
    }
}
