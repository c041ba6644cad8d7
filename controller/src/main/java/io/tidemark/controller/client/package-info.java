/**
 * A node's side of the controller protocol, with clock and transport as parameters. One thread drives it; any thread
 * may read the view. The view holds only committed state and never moves backwards.
 */
@NullMarked
package io.tidemark.controller.client;

import org.jspecify.annotations.NullMarked;
