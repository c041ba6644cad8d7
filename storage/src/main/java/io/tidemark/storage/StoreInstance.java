package io.tidemark.storage;

/**
 * What a location is to the cluster.
 *
 * @param id the id under which the controllers know the store, or zero outside a cluster
 * @param mayBeCopy true if the location is either another path to that store or a copy of it
 */
public record StoreInstance(long id, boolean mayBeCopy) {}
