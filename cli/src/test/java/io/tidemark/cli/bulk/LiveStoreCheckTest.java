package io.tidemark.cli.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import io.tidemark.api.proto.Checkpoint;
import io.tidemark.api.proto.Collection;
import io.tidemark.indexer.checkpoint.Checkpoints;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LiveStoreCheckTest {
    private static final Collection LOADING =
            Collection.newBuilder().setId(2).setCreatedTs(20).build();

    @TempDir
    Path directory;

    @Test
    void acceptsOnlyAStoreThatGetsTheNewCollection() throws IOException {
        LiveStoreCheck check = new LiveStoreCheck(Duration.ofDays(1));
        try (ObjectStore store = ObjectStore.open(directory.toString())) {
            assertThat(check.confirmStore(store, LOADING)).isFalse();
            writeCheckpoint(store, LOADING.toBuilder().setCreatedTs(10).build());
            assertThat(check.confirmStore(store, LOADING)).isFalse();
            assertThatThrownBy(() -> new LiveStoreCheck(Duration.ZERO).confirmStore(store, LOADING))
                    .hasMessageContaining("not a copy");

            writeCheckpoint(store, LOADING);

            assertThat(check.confirmStore(store, LOADING)).isTrue();
            assertThat(check.confirmStore(store, LOADING.toBuilder().setId(3).build()))
                    .as("a load after a move of the store")
                    .isFalse();
        }
    }

    @Test
    void eachLoadGetsTimeForItsCheckpoint() throws IOException {
        AtomicLong seconds = new AtomicLong();
        LiveStoreCheck check = new LiveStoreCheck(LiveStoreCheck.TIMEOUT, new Ticker() {
            @Override
            public long read() {
                return TimeUnit.SECONDS.toNanos(seconds.get());
            }
        });
        Collection later = LOADING.toBuilder().setId(3).build();
        try (ObjectStore store = ObjectStore.open(directory.toString())) {
            assertThat(check.confirmStore(store, LOADING)).isFalse();
            seconds.set(50);
            assertThatThrownBy(() -> check.confirmStore(store, LOADING)).hasMessageContaining("within 50 s");

            assertThat(check.confirmStore(store, later)).isFalse();
            seconds.set(55);
            assertThatThrownBy(() -> check.confirmStore(store, later)).hasMessageContaining("within 5 s");
        }
    }

    private void writeCheckpoint(ObjectStore store, Collection collection) throws IOException {
        Checkpoint checkpoint = Checkpoint.newBuilder()
                .setFormatVersion(Checkpoints.FORMAT_VERSION)
                .addCollections(collection)
                .build();
        Checkpoints.writeCheckpoint(store, collection.getCreatedTs(), checkpoint, directory);
    }
}
