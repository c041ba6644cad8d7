package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.cluster.Role;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LogShardCapacityTest {
    @Test
    void otherRolesKeepHalfOfTheHeap() {
        assertThat(LogShardCapacity.computeMaxShardCount(448 << 20, Set.of(Role.CONTROLLER, Role.LOG)))
                .isEqualTo(5);
        assertThat(LogShardCapacity.computeMaxShardCount(448 << 20, Set.of(Role.CONTROLLER, Role.LOG, Role.BROKER)))
                .isEqualTo(2);
    }
}
