/**
 * Analyzers, phrase and prefix matching, the BM25 formula and the hash embedding, as specified in docs/scoring.md.
 *
 * <p>Tokens and embeddings are stored in segments, and merges never compute them again. So the tokens of a released
 * analyzer never change: new rules need a new revision, and ICU must keep its {@link io.tidemark.text.UnicodeVersion}.
 *
 * <p>Every operation takes time linear in its text. Static methods are thread-safe, and nothing here requires the
 * incubator vector module.
 */
@NullMarked
package io.tidemark.text;

import org.jspecify.annotations.NullMarked;
