package io.tidemark.indexer.flush;

import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.indexer.fake.FakeCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogRangeReaderTest {
    @Test
    void failureOfTheSubscriptionIsAnIOException(@TempDir Path directory) throws IOException {
        FakeCluster cluster = new FakeCluster(directory, 1);
        LogRangeReader reader = new LogRangeReader(0, 0, Long.MAX_VALUE, Long.MAX_VALUE, _ -> {});
        TidemarkException failure = new TidemarkException(ErrorCode.SNAPSHOT_EXPIRED, "The log is truncated");
        reader.handleFailure(failure);

        assertThatIOException()
                .isThrownBy(() -> reader.readRange(cluster.log))
                .withRootCauseInstanceOf(TidemarkException.class);
    }
}
