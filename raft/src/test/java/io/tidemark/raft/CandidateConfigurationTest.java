package io.tidemark.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.lang.reflect.Method;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.impl.ServerImplUtils;
import org.junit.jupiter.api.Test;

class CandidateConfigurationTest {
    private static final RaftPeer CANDIDATE = KnownMembership.toPeer(0);

    @Test
    void candidateNeedsTheSameVotesInEveryConfigurationOfFiveMembers() throws ReflectiveOperationException {
        Set<Set<Integer>> memberSets = Sets.powerSet(Set.of(0, 1, 2, 3, 4));
        for (Set<Integer> newHalf : Sets.difference(memberSets, Set.of(Set.of()))) {
            for (Set<Integer> oldHalf : memberSets) {
                RaftConfiguration logged = ServerImplUtils.newRaftConfiguration(
                        listPeers(newHalf), List.of(), 1, listPeers(oldHalf), List.of());
                RaftConfiguration counted = RatisInternals.includeCandidate(logged, CANDIDATE);
                for (Set<Integer> voterIds : Sets.powerSet(Set.of(1, 2, 3, 4))) {
                    assertThat(hasMajority(counted, voterIds))
                            .as("the votes of %s in %s", voterIds, logged)
                            .isEqualTo(hasMajority(logged, voterIds));
                }
            }
        }
    }

    private static boolean hasMajority(RaftConfiguration configuration, Set<Integer> voterIds)
            throws ReflectiveOperationException {
        Method method = configuration.getClass().getDeclaredMethod("hasMajority", Collection.class, RaftPeerId.class);
        method.setAccessible(true);
        return (boolean) method.invoke(
                configuration, listPeers(voterIds).stream().map(RaftPeer::getId).toList(), CANDIDATE.getId());
    }

    private static List<RaftPeer> listPeers(Set<Integer> memberIds) {
        return memberIds.stream().map(KnownMembership::toPeer).toList();
    }
}
