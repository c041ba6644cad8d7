/**
 * Restores collections from a backup, a copy of a store or a running cluster's store, none of which it changes. Each
 * collection is written under a hidden name, and is published only when it is complete. See {@code
 * journal/backup-and-recover.md}.
 */
@NullMarked
package io.tidemark.cli.recovery;

import org.jspecify.annotations.NullMarked;
