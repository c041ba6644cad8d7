package io.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

final class HeapPreToucherTest {
    /** Fails if a new JDK changes the text of {@code GC.heap_info}. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void findsTheMappingOfThisHeap() throws Exception {
        assumeTrue(ManagementFactory.getGarbageCollectorMXBeans()
                .getFirst()
                .getName()
                .startsWith("G1"));
        HeapPreToucher.AddressRange heap = HeapPreToucher.findCommittedHeap();
        assertThat(heap.sizeBytes()).isBetween(1L << 20, Runtime.getRuntime().maxMemory());
        assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
                .anyMatch(line -> line.matches("0*%x-\\w+ rw-p .*".formatted(heap.startAddress())));
    }
}
