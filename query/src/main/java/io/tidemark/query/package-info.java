/**
 * The query path between a broker's request and a reader's lanes. It has no network code, and takes its clock from a
 * {@link io.tidemark.query.Scheduler}, so a simulation can run it on one thread.
 */
@NullMarked
package io.tidemark.query;

import org.jspecify.annotations.NullMarked;
