/**
 * The stored form of attributes.
 *
 * <p>An attribute value is a term: a prefix of field and type, and a key. For each prefix, a segment has a sorted
 * dictionary of keys, a column from rows to their ordinals, and postings from ordinals to their rows. Columns are read
 * without liveness checks, so none may be used after its snapshot closes.
 */
@NullMarked
package io.tidemark.index.attribute;

import org.jspecify.annotations.NullMarked;
