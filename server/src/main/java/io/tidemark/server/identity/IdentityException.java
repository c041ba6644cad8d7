package io.tidemark.server.identity;

/** A node's options or disk do not fit its cluster, so the node must exit. The message names the fix. */
public final class IdentityException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public IdentityException(String message) {
        super(message);
    }
}
