package io.tidemark.index.vector;

/** One query's search of one head or segment. */
record SourceSearch(QuerySearch query, SourceRows rows, BlockLayout layout, Eligibility eligibility) {}
