/**
 * The replicated decisions on how long snapshots, log entries and objects stay, and the erasures that remove them. The
 * GC horizon and the truncation point never decrease, and the horizon never passes a live pin. Not thread-safe.
 */
@NullMarked
package io.tidemark.controller.retention;

import org.jspecify.annotations.NullMarked;
