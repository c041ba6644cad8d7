package io.tidemark.broker.write;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.DiskReport;
import io.tidemark.api.proto.DiskShortage;
import io.tidemark.api.proto.Operation;
import java.util.List;
import org.junit.jupiter.api.Test;

class DiskSpaceGateTest {
    private static final Operation UPSERT =
            Operation.newBuilder().setPartition(1).build();
    private static final Operation DELETE = UPSERT.toBuilder().setIsDelete(true).build();

    @Test
    void refusesOnlyWritesToTheAffectedPartitions() {
        assertThatCode(() -> checkOperations(List.of(UPSERT), 60, 2)).doesNotThrowAnyException();
        assertThatThrownBy(() -> checkOperations(List.of(UPSERT), 60, 1, 2))
                .hasMessageContaining("node a has 60 MiB free, below min_free_disk_mib (100)");
    }

    @Test
    void deletesMayUseHalfOfTheMinimum() {
        assertThatCode(() -> checkOperations(List.of(DELETE), 50)).doesNotThrowAnyException();
        assertThatThrownBy(() -> checkOperations(List.of(DELETE, UPSERT), 50)).isInstanceOf(TidemarkException.class);
        assertThatThrownBy(() -> checkOperations(List.of(DELETE), 49)).isInstanceOf(TidemarkException.class);
    }

    private static void checkOperations(List<Operation> operations, long freeMib, Integer... partitions) {
        DiskSpaceGate.checkOperations(
                operations,
                List.of(DiskShortage.newBuilder()
                        .setNodeName("a")
                        .setDisk(DiskReport.newBuilder()
                                .setFreeBytes(freeMib << 20)
                                .setMinFreeBytes(100 << 20))
                        .addAllPartitions(List.of(partitions))
                        .build()));
    }
}
