/** Measures ranking quality on judged public data sets, beside Lucene, and checks exact answers on their real text. */
@NullMarked
package io.tidemark.benchmarks.relevance;

import org.jspecify.annotations.NullMarked;
