package io.tidemark.broker.write;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.CollectionIdentity;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Operation;
import io.tidemark.broker.catalog.ClientVectors;
import io.tidemark.broker.catalog.CollectionTextFields;
import java.util.List;
import java.util.OptionalLong;

/**
 * A validated write. Its operations have distinct ids, and no partition yet.
 *
 * @param ifIdentityTs that of the only collection that the write may change
 */
public record WriteRequest(
        List<Operation.Builder> operations, int timeoutMs, OptionalLong commitDeadlineTs, OptionalLong ifIdentityTs) {
    public WriteRequest(List<Operation.Builder> operations, int timeoutMs, OptionalLong commitDeadlineTs) {
        this(operations, timeoutMs, commitDeadlineTs, OptionalLong.empty());
    }

    public WriteRequest withIfIdentityTs(OptionalLong ts) {
        return new WriteRequest(operations, timeoutMs, commitDeadlineTs, ts);
    }

    /** Checks the identity, and the texts and vectors against the collection's settings, and copies those settings into the operations. */
    void bindCollection(Collection collection) {
        long identityTs = CollectionIdentity.getIdentityTs(collection);
        if (ifIdentityTs.orElse(identityTs) != identityTs) {
            throw new TidemarkException(
                    ErrorCode.COLLECTION_NOT_FOUND,
                    "Collection '" + collection.getName() + "' has identity_ts " + identityTs + ", not if_identity_ts "
                            + ifIdentityTs.getAsLong() + ": it was dropped or replaced");
        }
        int upsertIndex = 0;
        int patchIndex = 0;
        for (Operation.Builder operation : operations) {
            if (!operation.getVector().isEmpty()) {
                String path = operation.getIsPatch() ? "patches[" + patchIndex : "upserts[" + upsertIndex;
                ClientVectors.checkLength(path + "].vector", operation.getVector(), collection);
            }
            patchIndex += operation.getIsPatch() ? 1 : 0;
            if (!operation.getIsDelete() && !operation.getIsPatch()) {
                operation.setText(CollectionTextFields.bindText(upsertIndex++, operation.getText(), collection));
            }
            operation
                    .setAnalyzer(collection.getAnalyzer())
                    .setVectorDimensionCount(collection.getVectorDimensionCount());
        }
    }
}
