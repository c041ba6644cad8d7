/**
 * Tokenization and the hash embedding, as specified in docs/scoring.md. Their output is stored in segments, so any
 * change in behavior requires a new format version of the keyword and vector indexes. Every public method is
 * thread-safe, and none requires the incubator vector module.
 */
@NullMarked
package io.tidemark.text;

import org.jspecify.annotations.NullMarked;
