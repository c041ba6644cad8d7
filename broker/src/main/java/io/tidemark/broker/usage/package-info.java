/**
 * What requests cost, for operators: totals by collection and the slow-query log. Nothing here is durable or affects an
 * answer. See {@code journal/usage-and-monitoring.md}.
 */
@NullMarked
package io.tidemark.broker.usage;

import org.jspecify.annotations.NullMarked;
