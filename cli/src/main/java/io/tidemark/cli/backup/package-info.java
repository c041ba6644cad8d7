/**
 * Copies checkpoints of a running cluster, with their segments, to a backup location. A checkpoint is written there
 * only after all of its objects are verified, and is deleted before any of them, so each visible one is complete. The
 * cluster's store is only read.
 */
@NullMarked
package io.tidemark.cli.backup;

import org.jspecify.annotations.NullMarked;
