package io.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.cluster.Role;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class JvmOptionsTest {
    private static final Set<Role> READER = Set.of(Role.VECTOR_READER);

    @Test
    void sizesAOneCoreReaderForItsMachine() {
        assertThat(new JvmOptions(READER, 1, 3900, false).listOptions(List.of()))
                .contains(
                        "-Xmx975m",
                        "-Xms512m",
                        "-Dtidemark.preTouchHeap=true",
                        "-XX:ParallelGCThreads=1",
                        "-XX:G1HeapRegionSize=8m")
                .noneMatch(option -> option.startsWith("-XX:ActiveProcessorCount"));
    }

    @Test
    void leavesHalfOfASmallContainerOutsideTheHeap() {
        assertThat(new JvmOptions(READER, 8, 512, false).listOptions(List.of()))
                .contains("-Xmx256m", "-Xms256m")
                .doesNotContain("-XX:G1HeapRegionSize=8m");
    }

    @Test
    void limitsCarrierThreadsOnlyForABrokerOnSharedCores() {
        String limit = "-Djdk.virtualThreadScheduler.parallelism=1";
        assertThat(new JvmOptions(Set.of(Role.BROKER), 8, 32_000, true).listOptions(List.of()))
                .contains(limit);
        assertThat(new JvmOptions(Set.of(Role.BROKER), 8, 32_000, false).listOptions(List.of()))
                .doesNotContain(limit);
        assertThat(new JvmOptions(READER, 8, 32_000, true).listOptions(List.of()))
                .doesNotContain(limit);
    }

    @Test
    void dividesASharedMachine() {
        assertThat(new JvmOptions(READER, 8, 32_000, true).listOptions(List.of()))
                .contains("-Xmx1600m", "-XX:ActiveProcessorCount=4");
    }

    @Test
    void compilesTheVectorApiOfAnIndexerOnASmallMachine() {
        assertThat(new JvmOptions(Set.of(Role.INDEXER), 2, 8000, true).listOptions(List.of()))
                .doesNotContain("-XX:TieredStopAtLevel=1");
    }

    @Test
    void mergesGetAPartOfTheMemoryThatRemains() {
        JvmOptions options = new JvmOptions(Set.of(Role.INDEXER), 2, 4096, false);

        assertThat(options.computeMergeMebibytes(1024, 853)).isEqualTo(1138);
        assertThat(options.computeMergeMebibytes(1024, 4000)).isZero();
    }

    @Test
    void limitsInliningOnlyWhereCoresAreScarce() {
        String limit = "-XX:InlineSmallCode=500";
        assertThat(new JvmOptions(READER, 2, 8000, false).listOptions(List.of()))
                .contains(limit);
        assertThat(new JvmOptions(READER, 32, 128_000, false).listOptions(List.of()))
                .doesNotContain(limit);
    }

    @ParameterizedTest
    @ValueSource(strings = {"-Xmx200m", "-Xms8g", "-XX:MaxHeapSize=200m", "-XX:MaxRAMPercentage=70"})
    void leavesTheHeapToAUserWhoSizesIt(String userOption) {
        assertThat(new JvmOptions(READER, 2, 8000, false).listOptions(List.of(userOption)))
                .noneMatch(option -> option.startsWith("-Xm") || option.contains("RegionSize"));
    }

    @Test
    void findsTheRolesInEachFormOfTheOption() {
        assertThat(JvmOptionsPrinter.parseRoles(
                        List.of("--name", "indexer", "--roles", "controller,log", "--roles=broker,unknown", "--roles")))
                .containsExactlyInAnyOrder(Role.CONTROLLER, Role.LOG, Role.BROKER);
    }
}
