/**
 * Reads the documents in the object store of a cluster whose controllers are lost. It never changes the store. See
 * {@code journal/controller-loss.md}.
 */
@NullMarked
package io.tidemark.cli.recovery;

import org.jspecify.annotations.NullMarked;
