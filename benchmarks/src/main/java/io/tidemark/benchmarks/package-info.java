/** The {@code bench} command line. Each subcommand that measures prints its figures as one last line of JSON. */
@NullMarked
package io.tidemark.benchmarks;

import org.jspecify.annotations.NullMarked;
