/** Times the launcher of any release on one row of the speed table. It uses only the command line, HTTP and {@code /proc}. */
@NullMarked
package io.tidemark.benchmarks.speed;

import org.jspecify.annotations.NullMarked;
