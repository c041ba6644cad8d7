package io.tidemark.reader.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.query.Deadline;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.reader.rpc.Call;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class WorkerPoolTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void searchesHaveThePriorityOfTheProcess() throws Exception {
        FutureTask<String> workerNiceValue = new FutureTask<>(WorkerPoolTest::readNiceValue);
        BatchScope scope = new BatchScope(Lane.KEYWORD, 1, 1, BitSet.valueOf(new long[] {1}));
        try (WorkerPool pool = new WorkerPool(1, 1, (_, _) -> workerNiceValue.run())) {
            pool.submitCalls(
                    List.of(new Call(scope, ReaderRequest.getDefaultInstance(), Deadline.startNow(30_000), _ -> {})));
            assertThat(workerNiceValue.get(1, TimeUnit.MINUTES)).isEqualTo(readNiceValue());
        }
    }

    private static String readNiceValue() throws IOException {
        String status = Files.readString(Path.of("/proc/thread-self/stat"));
        // Field 19, counted from the end of field 2, which is the thread's name.
        return Splitter.on(' ')
                .splitToList(status.substring(status.lastIndexOf(')')))
                .get(17);
    }
}
