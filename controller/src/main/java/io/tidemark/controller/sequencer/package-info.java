/**
 * Orders the log's records: cuts, epochs, and the history that decides which records are void. Cuts tile the timestamp
 * line, and each record is in exactly one. Not thread-safe.
 */
@NullMarked
package io.tidemark.controller.sequencer;

import org.jspecify.annotations.NullMarked;
