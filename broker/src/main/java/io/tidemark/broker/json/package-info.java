/**
 * Strict parsers for request bodies, and writers for responses. A parser returns a valid request or throws
 * invalid_request with the field's path. Ids and text leave a parser as well-formed UTF-8 and are never decoded
 * again. Static methods are thread-safe.
 */
@NullMarked
package io.tidemark.broker.json;

import org.jspecify.annotations.NullMarked;
