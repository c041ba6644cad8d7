/**
 * A unit of background work, and the disk, heap and CPU budgets that tasks share.
 */
@NullMarked
package io.tidemark.indexer.task;

import org.jspecify.annotations.NullMarked;
