/**
 * Bulk import: files are parsed into rows, rows are mapped to operations, and operations are written in parallel batches.
 *
 * <p>A bad row stops the import with an {@link io.tidemark.cli.importer.ImportException} that names its file and line.
 * Of several rows with one id, the last or the highest version wins. One thread reads and maps; only the writes run concurrently.
 */
@NullMarked
package io.tidemark.cli.importer;

import org.jspecify.annotations.NullMarked;
