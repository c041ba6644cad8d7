package io.tidemark.storage;

import com.google.common.collect.ImmutableSet;
import java.io.IOException;
import java.util.Set;

/** A deletion failed for some keys. All of its other keys are durably deleted. */
public final class PartialDeletionException extends IOException {
    private static final long serialVersionUID = 1;

    private final ImmutableSet<String> failedKeys;

    public PartialDeletionException(String message, Set<String> failedKeys) {
        super(message);
        this.failedKeys = ImmutableSet.copyOf(failedKeys);
    }

    public Set<String> getFailedKeys() {
        return failedKeys;
    }
}
