package io.tidemark.raft;

import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;

/**
 * The members that this one has seen in a committed configuration, and not in a later one. Every entry that such a member helped to
 * commit precedes that later configuration, so this member's log has it. Absence alone would not prove that, because the member's
 * admission could still be to come. Thread-safe.
 */
final class DepartedMembers {
    private final Set<Integer> seenIds = new HashSet<>();
    private Set<Integer> configuredIds = Set.of();

    /** Call this with committed configurations, in the order of the log. */
    synchronized void recordConfiguration(RaftConfigurationProto configuration) {
        configuredIds = Stream.concat(configuration.getPeersList().stream(), configuration.getOldPeersList().stream())
                .map(peer -> Integer.valueOf(peer.getId().toStringUtf8()))
                .collect(Collectors.toSet());
        seenIds.addAll(configuredIds);
    }

    synchronized Set<Integer> listMemberIds() {
        return Set.copyOf(Sets.difference(seenIds, configuredIds));
    }
}
