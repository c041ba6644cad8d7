/** Times single operations on an otherwise idle cluster, one request at a time. */
@NullMarked
package io.tidemark.benchmarks.operations;

import org.jspecify.annotations.NullMarked;
