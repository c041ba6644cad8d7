/**
 * Reads at one snapshot: lane rankings, fusion, cursors, scans and document fetches. A response is complete or refused.
 * The services are thread-safe; the state of one read belongs to its thread.
 */
@NullMarked
package io.tidemark.broker.search;

import org.jspecify.annotations.NullMarked;
