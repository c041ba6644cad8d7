package io.tidemark.reader;

import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.index.keyword.KeywordComponent;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.stored.StoredTextComponent;
import io.tidemark.index.vector.VectorComponent;
import io.tidemark.index.vector.VectorSearch;
import java.util.List;
import java.util.Set;

/** What differs between keyword readers and vector readers. */
public record ReaderLane(Lane lane, Role role, List<IndexComponent<?>> components, int maxBatchSize) {
    public static ReaderLane fromRoles(Set<Role> roles) {
        if (roles.contains(Role.KEYWORD_READER) == roles.contains(Role.VECTOR_READER)) {
            throw new IllegalArgumentException(
                    "A reader needs exactly one of the roles keyword-reader and vector-reader, but has " + roles);
        }
        return roles.contains(Role.KEYWORD_READER)
                ? new ReaderLane(
                        Lane.KEYWORD,
                        Role.KEYWORD_READER,
                        List.of(KeywordComponent.INSTANCE, StoredTextComponent.INSTANCE),
                        32)
                : new ReaderLane(
                        Lane.VECTOR,
                        Role.VECTOR_READER,
                        List.of(VectorComponent.INSTANCE),
                        VectorSearch.MAX_BATCH_SIZE);
    }

    boolean isSupported(ReaderRequest.KindCase kind) {
        return switch (kind) {
            case STATISTICS, KEYWORD, FETCH, SCAN -> lane == Lane.KEYWORD;
            case VECTOR -> lane == Lane.VECTOR;
            case KIND_NOT_SET -> false;
        };
    }
}
