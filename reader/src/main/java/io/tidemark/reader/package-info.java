/**
 * A reader serves one lane of its assigned partitions at exactly the requested snapshot, or refuses. It is a cache of the
 * object store and the log, so it may lose its disk at any time.
 */
@NullMarked
package io.tidemark.reader;

import org.jspecify.annotations.NullMarked;
