package io.tidemark.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.module.ModuleDescriptor.Version;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class TimeSlicesTest {
    private static final Path SCHEDULER_STATE = Path.of("/proc/thread-self/sched");

    @Test
    void shortensTheSliceAndKeepsThePriority() throws Exception {
        assumeTrue(
                Files.exists(SCHEDULER_STATE)
                        && Version.parse(System.getProperty("os.version").split("[^0-9.]", 2)[0])
                                        .compareTo(Version.parse("6.12"))
                                >= 0,
                "Custom time slices need Linux 6.12");

        try (ExecutorService executor = Executors.newSingleThreadExecutor(BackgroundThreads.createFactory("test-"))) {
            List<String> expectedPriority =
                    executor.submit(() -> readField("prio")).get();

            executor.submit(TimeSlices::shortenThreadSlice).get();

            assertThat(executor.submit(() -> readField("se.slice")).get()).containsExactly("300000");
            assertThat(executor.submit(() -> readField("prio")).get()).isEqualTo(expectedPriority);
        }
    }

    private static List<String> readField(String name) throws IOException {
        return Files.readAllLines(SCHEDULER_STATE).stream()
                .filter(line -> line.startsWith(name + " "))
                .map(line -> line.substring(line.indexOf(':') + 1).strip())
                .toList();
    }
}
