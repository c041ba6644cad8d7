/** The browser console: static files that hold no data, and that call the public API with the user's key. */
@NullMarked
package io.tidemark.broker.console;

import org.jspecify.annotations.NullMarked;
