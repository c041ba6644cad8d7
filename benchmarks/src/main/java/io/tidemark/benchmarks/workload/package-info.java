/**
 * The workload file format and a seeded generator of support-desk traffic. The same settings give the same bytes.
 * Classes here are not thread-safe unless they say so.
 */
@NullMarked
package io.tidemark.benchmarks.workload;

import org.jspecify.annotations.NullMarked;
