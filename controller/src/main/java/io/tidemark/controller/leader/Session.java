package io.tidemark.controller.leader;

import io.tidemark.controller.proto.ServerMessage;

/** One client's stream to this member. It is compared by identity. */
public interface Session {
    /** Sends without blocking. If the client does not keep up, the session closes; it never skips a message. */
    void sendMessage(ServerMessage message);
}
