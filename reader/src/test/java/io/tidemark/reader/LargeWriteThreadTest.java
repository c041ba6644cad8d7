package io.tidemark.reader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.WriteRecord;
import io.tidemark.indexer.fake.FakeCluster;
import io.tidemark.testsupport.Polling;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LargeWriteThreadTest extends ReaderFixture {
    /** An idle thread retains its thread-local caches, and a bulk load starts over 100 threads. */
    @Test
    void theThreadOfALargeWriteEndsAfterIt() throws Exception {
        ReaderConnection reader = startReader(Role.KEYWORD_READER);
        long commitTs = cluster.log.commitRecord(WriteRecord.newBuilder()
                .setCollectionId(FakeCluster.COLLECTION_ID)
                .addOperations(Operation.newBuilder()
                        .setId(FakeCluster.getId(0))
                        .setText(ByteString.copyFromUtf8("ticket ".repeat(100_000))))
                .build());
        assertThat(reader.sendRequest(createCountRequest(commitTs))
                        .join()
                        .getStatistics()
                        .getDocumentCount())
                .isOne();

        Polling.createPoller(Duration.ofSeconds(30), Duration.ofMillis(50))
                .untilAsserted(() -> assertThat(Thread.getAllStackTraces().keySet())
                        .map(Thread::getName)
                        .noneMatch(name -> name.startsWith("reader-large-write-")));
    }
}
