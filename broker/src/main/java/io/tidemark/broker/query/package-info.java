/**
 * The text of a query: its syntax, and what it matches in a document's text. Nothing here calls a reader. All public
 * types are immutable.
 */
@NullMarked
package io.tidemark.broker.query;

import org.jspecify.annotations.NullMarked;
