package io.tidemark.controller.client;

import io.tidemark.controller.proto.ClientMessage;

/** An ordered stream to one controller member. It is compared by identity. */
public interface MemberStream {
    /** Sends without blocking. A stream that cannot deliver a message closes; it never skips one. */
    void sendMessage(ClientMessage message);
}
