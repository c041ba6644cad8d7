/**
 * The command line. A command runs on the main thread, prints results to standard output and everything else to standard error.
 */
@NullMarked
package io.tidemark.cli;

import org.jspecify.annotations.NullMarked;
