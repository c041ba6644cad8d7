/**
 * A whole cluster on one machine, with each node as a child process. One launcher owns a directory at a time; any thread may close it.
 */
@NullMarked
package io.tidemark.cli.cluster;

import org.jspecify.annotations.NullMarked;
