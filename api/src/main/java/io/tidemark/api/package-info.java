/**
 * Error codes and limits of the public contract. Every type is immutable.
 */
@NullMarked
package io.tidemark.api;

import org.jspecify.annotations.NullMarked;
