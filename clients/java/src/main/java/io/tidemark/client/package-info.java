/**
 * The Java client of Tidemark's HTTP API. Start with {@link io.tidemark.client.TidemarkClient}.
 *
 * <p>Records mirror the JSON bodies and are immutable. Calls block, so concurrency comes from (virtual) threads that
 * share one client. A write is sent again only when the previous attempt provably did not commit.
 */
@NullMarked
package io.tidemark.client;

import org.jspecify.annotations.NullMarked;
