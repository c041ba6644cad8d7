package io.tidemark.query.stream;

import io.tidemark.api.cluster.Role;

/** The transport of one {@link Peer}. It calls the peer's {@code mark} and message methods. Thread-safe. */
public interface Link {
    /** Opens the stream unless it is open. */
    void openStream();

    /** Makes the link send the peer's messages until it has none. */
    void requestSend();

    void close();

    interface Factory {
        /** @param role the role that serves the stream at {@code address} */
        Link createLink(Role role, String address, Peer peer);
    }
}
