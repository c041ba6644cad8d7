/**
 * What readers and indexers share to keep the object store intact. Every transfer is verified against the manifest's size
 * and checksum. An object that is absent or differs is recorded in its manifest, and any node with a valid copy uploads
 * it. A record deletes nothing, so a wrong one is harmless. See {@code journal/object-integrity.md}.
 */
@NullMarked
package io.tidemark.integrity;

import org.jspecify.annotations.NullMarked;
