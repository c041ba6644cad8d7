/** The entry point that lists all benchmark commands. No other package depends on it. */
@NullMarked
package io.tidemark.benchmarks.launcher;

import org.jspecify.annotations.NullMarked;
