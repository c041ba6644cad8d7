package io.tidemark.broker.write;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.DiskReport;
import io.tidemark.api.proto.DiskShortage;
import io.tidemark.api.proto.Operation;
import java.util.List;
import java.util.Set;

/** Refuses the writes that a low disk would have to hold. */
final class DiskSpaceGate {
    private DiskSpaceGate() {}

    static void checkOperations(List<Operation> operations, List<DiskShortage> shortages) {
        for (DiskShortage shortage : shortages) {
            DiskReport disk = shortage.getDisk();
            Set<Integer> partitions = Set.copyOf(shortage.getPartitionsList());
            boolean isAffected = partitions.isEmpty()
                    || operations.stream().anyMatch(operation -> partitions.contains(operation.getPartition()));
            // Deletes are a way to free space, so they may use half of what is left.
            boolean isExempt = disk.getFreeBytes() >= disk.getMinFreeBytes() / 2
                    && operations.stream().allMatch(Operation::getIsDelete);
            if (isAffected && !isExempt) {
                throw new TidemarkException(
                        ErrorCode.OVERLOADED,
                        "The disk of node " + shortage.getNodeName() + " has " + (disk.getFreeBytes() >> 20)
                                + " MiB free, below min_free_disk_mib (" + (disk.getMinFreeBytes() >> 20)
                                + "). Writes resume once it has space: retry later, drop a collection or enlarge the disk");
            }
        }
    }
}
