/**
 * A brute-force, multi-version, single-machine implementation of Tidemark's scoring rules, and a checker of responses
 * against it.
 *
 * <p>It shares no code with the product's text and index modules, so that one bug cannot hide in both. It has no index:
 * each query scans every live document. A collection is thread-safe.
 */
@NullMarked
package io.tidemark.verifier.reference;

import org.jspecify.annotations.NullMarked;
