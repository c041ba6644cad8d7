package io.tidemark.index.vector;

import io.tidemark.index.vector.store.TableFinder;

/** The searchable vectors of one head or segment. */
@FunctionalInterface
public interface VectorIndex extends TableFinder {}
