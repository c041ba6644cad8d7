/**
 * A cluster's credentials as files: its certificate authority, node certificates and hashed API keys. A holder of a
 * node certificate is fully trusted. Files are replaced atomically, and only their owner can read them.
 */
@NullMarked
package io.tidemark.security;

import org.jspecify.annotations.NullMarked;
