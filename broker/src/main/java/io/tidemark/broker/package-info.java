/**
 * The stateless role that serves the HTTP API. Each request runs on its connection's virtual thread and blocks
 * there; gRPC callbacks only publish results and unpark it.
 */
@NullMarked
package io.tidemark.broker;

import org.jspecify.annotations.NullMarked;
