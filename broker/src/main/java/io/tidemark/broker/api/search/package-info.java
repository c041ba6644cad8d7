/**
 * The routes that read documents, with their parsers and responses. Handlers are thread-safe.
 */
@NullMarked
package io.tidemark.broker.api.search;

import org.jspecify.annotations.NullMarked;
