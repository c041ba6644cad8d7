/**
 * Binds a node, its data directory and the object store to one cluster, before any role uses them.
 *
 * <p>The controllers' state defines the cluster id. A directory or a store gets the id only after a controller leader
 * has confirmed it, and never gets another. Data without an id is adopted only with proof that this cluster wrote it.
 * See {@code journal/cluster-identity.md}.
 */
@NullMarked
package io.tidemark.server.identity;

import org.jspecify.annotations.NullMarked;
