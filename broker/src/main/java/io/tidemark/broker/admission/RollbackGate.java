package io.tidemark.broker.admission;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ClusterView;

/** Refuses requests for collections while any node reports that the controllers have lost writes. */
public final class RollbackGate {
    private RollbackGate() {}

    public static void checkView(ClusterView view) {
        String nodeName = view.getRollbackReporter();
        if (!nodeName.isEmpty()) {
            throw new TidemarkException(
                    ErrorCode.UNAVAILABLE,
                    "Node " + nodeName + " has seen writes that the controllers lack, so they run on old copies of"
                            + " their disks; see its log, and \"All controllers are lost\" in docs/runbooks.md");
        }
    }
}
