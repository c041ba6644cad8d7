package io.tidemark.server.identity;

import com.google.common.collect.Comparators;
import io.tidemark.api.proto.Writers;
import io.tidemark.api.proto.Writers.Evidence;
import java.util.Collections;
import java.util.Set;

/**
 * Decides on a log disk without a cluster id, from one round of the other members' replies. Disks that share a writer id
 * come from one cluster, so they share their evidence. Their number proves nothing.
 */
final class AdoptionPolicy {
    enum Decision {
        ADOPT,
        WAIT,
        REFUSE
    }

    private Evidence supportingEvidence;
    private Evidence opposingEvidence = Evidence.NONE;
    private boolean hasRelatedMember;
    private boolean hasUnrelatedMember;
    private boolean hasMissingReply;

    AdoptionPolicy(Evidence ownEvidence) {
        supportingEvidence = ownEvidence;
    }

    void addReply(Set<Long> ownWriterIds, Writers reply) {
        hasMissingReply |= reply.getEvidence() == Evidence.PENDING;
        if (!Collections.disjoint(ownWriterIds, reply.getWriterIdsList())) {
            hasRelatedMember = true;
            supportingEvidence = Comparators.max(supportingEvidence, reply.getEvidence());
        } else if (reply.getWriterIdsCount() > 0) {
            hasUnrelatedMember = true;
            opposingEvidence = Comparators.max(opposingEvidence, reply.getEvidence());
        }
    }

    void addMissingReply() {
        hasMissingReply = true;
    }

    /** Returns true if no further reply can change the decision. Any evidence but a cluster id can be a coincidence. */
    boolean isConfirmed() {
        return supportingEvidence == Evidence.CLUSTER_ID;
    }

    private boolean isProven() {
        return supportingEvidence.compareTo(Evidence.CUTS) >= 0;
    }

    Decision makeDecision() {
        if (isConfirmed()) {
            return Decision.ADOPT;
        }
        if (hasMissingReply) {
            return Decision.WAIT;
        }
        if (!isProven()
                && (supportingEvidence == Evidence.NONE || opposingEvidence.compareTo(supportingEvidence) > 0)) {
            return Decision.REFUSE;
        }
        // Members of another cluster exit, and the operator replaces their disks.
        return hasUnrelatedMember && (!hasRelatedMember || opposingEvidence.compareTo(supportingEvidence) >= 0)
                ? Decision.WAIT
                : Decision.ADOPT;
    }
}
