package io.tidemark.controller.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.CreateCollection;
import io.tidemark.api.proto.DropCollection;
import io.tidemark.controller.proto.Genesis;
import io.tidemark.controller.proto.StateSnapshot;
import io.tidemark.controller.proto.ViewUpdate;
import org.junit.jupiter.api.Test;

class CatalogTest {
    private static final StateSnapshot EMPTY_STATE = StateSnapshot.newBuilder()
            .setView(ViewUpdate.newBuilder().setGenesis(Genesis.newBuilder().setPartitionCount(1)))
            .build();

    private Catalog catalog = new Catalog(EMPTY_STATE, (_, _) -> {});

    @Test
    void remembersADropUntilItHasLeftTheSnapshotsAndTheLog() {
        catalog.startDropHistory(0);
        dropCollection(createCollection("early", 1), 10, 10);
        dropCollection(createCollection("late", 11), 20, 20);
        catalog.expireDroppedNames(30, 15);
        StateSnapshot.Builder snapshot = EMPTY_STATE.toBuilder();
        catalog.writeSnapshot(snapshot);
        catalog = new Catalog(snapshot.build(), (_, _) -> {});
        catalog.startDropHistory(30);

        assertThat(createCollection("late", 40).getPredecessorDroppedTs()).isEqualTo(20);
        assertThat(createCollection("early", 41))
                .extracting(Collection::getPredecessorDroppedTs, Collection::getForgottenDropTs)
                .containsExactly(0L, 10L);
    }

    @Test
    void legacyEntriesForgetADropAtTheGcHorizon() {
        dropCollection(createCollection("a", 1), 10, 10);
        catalog.expireDroppedNames(30, 0);
        assertThat(createCollection("a", 40))
                .extracting(Collection::getPredecessorDroppedTs, Collection::hasForgottenDropTs)
                .containsExactly(0L, false);

        catalog.startDropHistory(30);

        assertThat(createCollection("b", 41).getForgottenDropTs()).isEqualTo(30);
    }

    @Test
    void refusesADropAfterItsDeadline() {
        Collection collection = createCollection("a", 1);

        assertThatThrownBy(() -> dropCollection(collection, 11, 10)).hasMessageContaining("after its deadline");
        assertThat(catalog.findCollection("a")).isEqualTo(collection);
    }

    @Test
    void anOmittedPartitionCountMatchesAPublishedCollection() {
        catalog.raisePartitionCount(4);
        Collection source = catalog.createCollection(
                CreateCollection.newBuilder().setName("a").setPartitionCount(2).build(),
                true,
                1,
                ViewUpdate.newBuilder());
        assertThatThrownBy(() -> createCollection("a", 2)).hasMessageContaining("partitions=2");

        Collection published = catalog.recordPublication(source.toBuilder(), 3, ViewUpdate.newBuilder());

        assertThat(createCollection("a", 4)).isEqualTo(published);
    }

    private Collection createCollection(String name, long ts) {
        return catalog.createCollection(
                CreateCollection.newBuilder().setName(name).build(), true, ts, ViewUpdate.newBuilder());
    }

    private void dropCollection(Collection collection, long ts, long deadlineTs) {
        catalog.dropCollection(
                DropCollection.newBuilder()
                        .setCollectionId(collection.getId())
                        .setCommitDeadlineTs(deadlineTs)
                        .build(),
                ts,
                ViewUpdate.newBuilder());
    }
}
