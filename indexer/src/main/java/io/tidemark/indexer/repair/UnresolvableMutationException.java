package io.tidemark.indexer.repair;

import java.io.IOException;

/** A replay of a patch or a versioned operation might not have its original effect, so the log cannot repair its segment. */
final class UnresolvableMutationException extends IOException {
    private static final long serialVersionUID = 1;

    UnresolvableMutationException(String reason) {
        super("Cannot replay a patch or a versioned operation: " + reason);
    }
}
