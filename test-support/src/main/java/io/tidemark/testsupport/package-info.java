/** What the tests of several modules share. The release does not contain it. Every type is thread-safe. */
@NullMarked
package io.tidemark.testsupport;

import org.jspecify.annotations.NullMarked;
