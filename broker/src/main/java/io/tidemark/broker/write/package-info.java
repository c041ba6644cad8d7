/**
 * The write path: a request is bound to its collection, checked, and appended to the log as one record. Any refusal but
 * {@code commit_unknown} means that it never commits. Every type is thread-safe.
 */
@NullMarked
package io.tidemark.broker.write;

import org.jspecify.annotations.NullMarked;
