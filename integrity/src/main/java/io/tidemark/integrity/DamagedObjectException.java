package io.tidemark.integrity;

import io.tidemark.api.proto.DamagedObject;
import java.io.IOException;

/** The store has answered that an object is absent, or has returned other content than the manifest describes. */
public final class DamagedObjectException extends IOException {
    private static final long serialVersionUID = 1;

    private final DamagedObject finding;

    public DamagedObjectException(String key, String reason) {
        super("Object " + key + " is damaged in the object store: " + reason);
        finding = DamagedObject.newBuilder().setKey(key).setReason(reason).build();
    }

    DamagedObject getFinding() {
        return finding;
    }
}
