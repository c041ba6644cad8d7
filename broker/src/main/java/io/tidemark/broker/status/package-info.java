/**
 * Summaries of the controller's status, which the admin routes and the metrics share.
 */
@NullMarked
package io.tidemark.broker.status;

import org.jspecify.annotations.NullMarked;
