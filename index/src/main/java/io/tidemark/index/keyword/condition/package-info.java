/**
 * Requests that need the whole set of matches: phrases, prefixes, required and excluded words, sorts, counts and facets. The
 * conditions are evaluated on bitmaps of a block's rows. Sorts and facets need them by rank, which is the order of the attribute
 * index and of the ids.
 *
 * <p>Invariant: a row whose match depends on its text is verified before it is returned or counted. All state belongs to the
 * calling thread, except for the thread-safe caches of prefixes and initials.
 */
@NullMarked
package io.tidemark.index.keyword.condition;

import org.jspecify.annotations.NullMarked;
