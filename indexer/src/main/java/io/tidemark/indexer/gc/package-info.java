/**
 * Lists the object store and deletes garbage. An object is deleted only when the controller's committed state proves
 * it unused.
 */
@NullMarked
package io.tidemark.indexer.gc;

import org.jspecify.annotations.NullMarked;
