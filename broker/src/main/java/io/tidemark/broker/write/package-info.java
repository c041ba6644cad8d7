/**
 * The write path: a request is bound to its collection, given credits, and appended to the log as one record. Any refusal but
 * {@code commit_unknown} means that it never commits. Every admitted request records its commit or its failure, which is what
 * returns its credits. Public types are thread-safe; the monitor of {@code WriteCredits} guards all credit state.
 */
@NullMarked
package io.tidemark.broker.write;

import org.jspecify.annotations.NullMarked;
