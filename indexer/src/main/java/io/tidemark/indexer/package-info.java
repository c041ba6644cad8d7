/**
 * Turns the log into segments, merges, scrubs and repairs them, and deletes garbage.
 *
 * <p>One coordinator thread owns all scheduling state and never waits for the object store or the controller. Tasks write
 * and upload on other threads, and return a manifest edit. The controller's manifests are the only durable state: after a
 * rejected edit or an unknown outcome, the indexer begins a new attempt, which fences all of its earlier edits, and starts
 * again from the manifests. An object that was named in a submitted edit is deleted only when the controller's committed
 * state proves it unused. See {@code journal/indexer.md} and {@code journal/object-integrity.md}.
 */
@NullMarked
package io.tidemark.indexer;

import org.jspecify.annotations.NullMarked;
