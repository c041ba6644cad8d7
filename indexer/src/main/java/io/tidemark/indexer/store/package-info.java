/**
 * The keys of segment objects, and the indexer's local cache of segments. The cache is never the authority: the
 * manifests are.
 */
@NullMarked
package io.tidemark.indexer.store;

import org.jspecify.annotations.NullMarked;
