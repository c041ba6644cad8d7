package io.tidemark.controller.client;

import static io.tidemark.controller.ControllerFixtures.createCollection;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.CreateCollection;
import io.tidemark.api.proto.PublishCollection;
import io.tidemark.api.proto.RenewCollection;
import io.tidemark.controller.ControllerFixtures;
import io.tidemark.controller.proto.Entry;
import io.tidemark.controller.proto.Genesis;
import io.tidemark.controller.proto.Reply;
import io.tidemark.controller.sequencer.StoredFormat;
import io.tidemark.controller.state.ControllerState;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Hidden collections and publications, in the controller's state and in the views that follow it. */
class PublicationTest {
    private static final String HIDDEN_NAME = "a~0123456789abcdef";
    private static final Genesis GENESIS =
            Genesis.newBuilder().setPartitionCount(4).build();

    private ControllerState state = ControllerState.createCluster(GENESIS);
    private final LocalView view = new LocalView(GENESIS);
    private long requestCount;

    @BeforeEach
    void startCluster() {
        applyCommands(1);
    }

    @Test
    void dropsAHiddenCollectionWhenItsRenewedLeaseEnds() {
        Collection hidden = executeCommand(createHidden(HIDDEN_NAME));
        applyCommands(900, createRenewal());
        state = new ControllerState(state.buildSnapshot());

        applyCommands(999);
        assertThat(view.isCollectionDropped(hidden.getId())).isFalse();
        applyCommands(1);
        assertThat(view.isCollectionDropped(hidden.getId())).isTrue();

        assertThat(state.buildSnapshot().getErasures().getDrops(0).getCollection())
                .isEqualTo(hidden);
        assertThat(getFailureCode(createRenewal())).isEqualTo(ErrorCode.COLLECTION_NOT_FOUND);
        assertThat(getFailureCode(createPublication(hidden, "a").build())).isEqualTo(ErrorCode.COLLECTION_NOT_FOUND);
    }

    @Test
    void publicationDropsThePredecessorAndEndsTheLeaseAndTheOldName() {
        Collection predecessor = executeCommand(createCollection("a", 1));
        Collection hidden = executeCommand(createHidden(HIDDEN_NAME));

        Collection published = executeCommand(createPublication(hidden, "a").build());
        applyCommands(2_000);

        Command.Builder lateDrop = Command.newBuilder();
        lateDrop.getDropCollectionBuilder().setCollectionId(hidden.getId()).setName(HIDDEN_NAME);
        assertThat(getFailureCode(lateDrop.build())).isEqualTo(ErrorCode.COLLECTION_NOT_FOUND);
        assertThat(getFailureCode(createPublication(hidden, "b").build())).isEqualTo(ErrorCode.COLLECTION_NOT_FOUND);
        assertThat(view.listCollections("")).containsExactly(published);
        assertThat(published.getId()).isEqualTo(hidden.getId());
        assertThat(view.getDroppedTs(predecessor.getId())).isEqualTo(published.getPublishedTs());
    }

    @Test
    void refusedPublicationChangesNothing() {
        Collection predecessor = executeCommand(createCollection("a", 1));
        Collection source = executeCommand(createCollection("b", 1));
        Command.Builder ifAbsent = createPublication(source, "a");
        ifAbsent.getPublishCollectionBuilder().setDropsPredecessor(false);
        Command.Builder late = createPublication(source, "a");
        late.getPublishCollectionBuilder().setCommitDeadlineTs(state.getLatestTs());

        assertThat(getFailureCode(ifAbsent.build())).isEqualTo(ErrorCode.COLLECTION_EXISTS);
        assertThat(getFailureCode(late.build())).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(getFailureCode(createPublication(source, "b").build())).isEqualTo(ErrorCode.INVALID_REQUEST);
        assertThat(view.listCollections("")).containsExactly(predecessor, source);
    }

    @Test
    void anIterationHasEachRenamedCollectionOnce() {
        List<Collection> collections = Stream.of("b", "c", "d", "e", "f")
                .map(name -> executeCommand(createCollection(name, 1)))
                .toList();
        Iterator<Collection> iterator = view.listCollections("").iterator();
        assertThat(iterator.next()).isEqualTo(collections.getFirst());

        applyCommands(
                1,
                createPublication(collections.getLast(), "a").build(),
                createPublication(collections.getFirst(), "z").build());

        assertThat(iterator).toIterable().containsExactlyElementsOf(collections.subList(1, collections.size()));
        assertThat(view.listCollections("")).extracting(Collection::getName).containsExactly("a", "c", "d", "e", "z");
    }

    @Test
    void viewsThatMissCutsAgreeWithTheState() {
        Random random = new Random(1);
        LocalView reconnecting = new LocalView(GENESIS);
        for (int step = 0; step < 1_000; step++) {
            applyCommands(
                    random.nextInt(1, 500),
                    Stream.generate(() -> drawCommand(random))
                            .limit(random.nextInt(4))
                            .toArray(Command[]::new));
            if (random.nextInt(5) == 0) {
                state = new ControllerState(state.buildSnapshot());
                // A heartbeat's known_ts can be older than the view.
                long knownTs = Math.max(0, reconnecting.getLatestCut().getTs() - random.nextInt(1_000_000));
                reconnecting.applyUpdate(state.buildFullView(knownTs));
                List<Collection> expected = state.buildFullView(0).getCollectionsList();
                assertThat(view.listCollections("")).containsExactlyInAnyOrderElementsOf(expected);
                assertThat(reconnecting.listCollections("")).containsExactlyInAnyOrderElementsOf(expected);
                assertThat(expected)
                        .allSatisfy(collection -> assertThat(reconnecting.listPublishedTimestamps(collection.getId()))
                                .isEqualTo(view.listPublishedTimestamps(collection.getId())));
            }
        }
        assertThat(state.buildFullView(0).getPublicationsCount()).isGreaterThan(100);
    }

    private Command drawCommand(Random random) {
        List<Collection> collections = state.buildFullView(0).getCollectionsList();
        String name = "name-" + random.nextInt(4);
        if (collections.isEmpty() || random.nextBoolean()) {
            return random.nextBoolean() ? createCollection(name, 1) : createHidden(name + "~" + random.nextLong());
        }
        Collection collection = collections.get(random.nextInt(collections.size()));
        return random.nextInt(4) == 0
                ? ControllerFixtures.dropCollection(collection.getId())
                : createPublication(collection, name).build();
    }

    private static Command createHidden(String name) {
        return Command.newBuilder()
                .setCreateCollection(CreateCollection.newBuilder().setName(name).setTtlMs(1_000))
                .build();
    }

    private static Command createRenewal() {
        return Command.newBuilder()
                .setRenewCollection(
                        RenewCollection.newBuilder().setName(HIDDEN_NAME).setTtlMs(1_000))
                .build();
    }

    private static Command.Builder createPublication(Collection source, String name) {
        return Command.newBuilder()
                .setPublishCollection(PublishCollection.newBuilder()
                        .setCollectionId(source.getId())
                        .setSourceName(source.getName())
                        .setName(name)
                        .setDropsPredecessor(true)
                        .setCommitDeadlineTs(Long.MAX_VALUE));
    }

    private Collection executeCommand(Command command) {
        Reply reply = applyCommands(1, command).getFirst();
        assertThat(reply.hasFailure()).as(reply.toString()).isFalse();
        return reply.getCommandResult().getCollection();
    }

    private ErrorCode getFailureCode(Command command) {
        return TidemarkException.fromFailure(
                        applyCommands(1, command).getFirst().getFailure())
                .getCode();
    }

    private List<Reply> applyCommands(long elapsedMs, Command... commands) {
        long ts = state.getLatestTs() + 1_000 * elapsedMs;
        Entry.Builder entry =
                Entry.newBuilder().setFormatVersion(StoredFormat.VERSION).setClockTs(ts);
        for (Command command : commands) {
            entry.addCommandsBuilder()
                    .setCommand(command)
                    .setIssuedTs(ts)
                    .getIdBuilder()
                    .setRequestId(requestCount++);
        }
        ControllerState.Transition transition = state.applyEntry(1, entry.build());
        view.applyUpdate(transition.changes());
        return transition.replies();
    }
}
