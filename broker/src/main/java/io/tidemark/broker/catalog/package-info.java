/**
 * Requests that go to the controller: collections and pins. A collection is reported
 * missing only after a fresh cut confirms it. Every type is thread-safe.
 */
@NullMarked
package io.tidemark.broker.catalog;

import org.jspecify.annotations.NullMarked;
