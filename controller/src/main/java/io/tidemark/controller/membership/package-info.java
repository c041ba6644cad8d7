/**
 * The leader's monitoring of the Raft groups, and its plans for log shards and member replacements. Not thread-safe.
 */
@NullMarked
package io.tidemark.controller.membership;

import org.jspecify.annotations.NullMarked;
