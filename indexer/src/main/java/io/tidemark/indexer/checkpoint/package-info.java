/**
 * Copies of the catalog and the manifests in the object store, which make its segments readable without the
 * controller.
 */
@NullMarked
package io.tidemark.indexer.checkpoint;

import org.jspecify.annotations.NullMarked;
