/**
 * Drives a cluster through its public API and checks the record. Each client is one virtual thread with its own seeded generator.
 */
@NullMarked
package io.tidemark.verifier;

import org.jspecify.annotations.NullMarked;
