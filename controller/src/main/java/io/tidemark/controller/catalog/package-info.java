/**
 * The replicated records of collections, manifests, damage and objects. An object is reported as garbage only if no
 * manifest refers to it or ever will. Not thread-safe.
 */
@NullMarked
package io.tidemark.controller.catalog;

import org.jspecify.annotations.NullMarked;
