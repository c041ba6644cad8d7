/**
 * Analyzers, phrase matching, the BM25 formula and the hash embedding, as specified in docs/scoring.md. Tokens and
 * embeddings are stored in segments, so any change to them requires a new format version of the keyword and vector
 * indexes. Static methods are thread-safe, and nothing here requires the incubator vector module.
 */
@NullMarked
package io.tidemark.text;

import org.jspecify.annotations.NullMarked;
