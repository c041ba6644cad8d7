package io.tidemark.controller.catalog;

import static io.tidemark.api.cluster.CollectionIdentity.getFirstCreatedTs;
import static io.tidemark.api.cluster.CollectionIdentity.getIdentityTs;
import static io.tidemark.controller.ControllerFixtures.createCollection;
import static io.tidemark.controller.ControllerFixtures.dropCollection;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.CollectionNames;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.CreateCollection;
import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.PublishCollection;
import io.tidemark.api.proto.ShardReport;
import io.tidemark.controller.proto.CollectionDrop;
import io.tidemark.controller.proto.Entry;
import io.tidemark.controller.proto.Genesis;
import io.tidemark.controller.proto.Reply;
import io.tidemark.controller.sequencer.StoredFormat;
import io.tidemark.controller.state.ControllerState;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The conditions of publications, and the identity that they pass on. The state is restored before every entry. */
class PublicationsTest {
    private ControllerState state = ControllerState.createCluster(
            Genesis.newBuilder().setPartitionCount(1).build());
    private int formatVersion = StoredFormat.VERSION;
    private long requestCount;
    private long recordCount;
    private final Collection original = executeCommand(createCollection("a", 1));

    @Test
    void twoStepsShareAFenceOnlyInAnEntryOfAnEarlierRelease() {
        Command fence =
                Command.newBuilder().setFenceCopy(createCopy().getName()).build();

        assertThat(applyEntry(Entry.newBuilder(), fence, fence))
                .extracting(reply -> reply.getFailure().getCode())
                .containsExactly("", "unavailable");
        formatVersion = 2;
        assertThat(applyEntry(Entry.newBuilder(), fence, fence)).noneMatch(Reply::hasFailure);
    }

    @Test
    void reindexKeepsTheIdentityAndAnotherNameChangesIt() {
        var _ = reindexCollection();
        Collection reindexed = reindexCollection();
        assertThat(getIdentityTs(reindexed)).isEqualTo(getIdentityTs(original));
        assertThat(getFirstCreatedTs(reindexed)).isEqualTo(original.getCreatedTs());

        Collection renamed = executeCommand(createCommand(createPublication(reindexed, "b")));
        Collection returned = executeCommand(createCommand(createPublication(renamed, "a")));

        assertThat(getIdentityTs(returned)).isEqualTo(returned.getPublishedTs());
        assertThat(getFirstCreatedTs(returned)).isEqualTo(original.getCreatedTs());
        var _ = executeCommand(dropCollection(returned.getId()));
        assertThat(state.buildFullView(0).getDropsList())
                .extracting(CollectionDrop::getIsReplaced)
                .containsExactly(true, true, false);
    }

    @Test
    void reindexOfAnEarlierReleaseReplaysWithANewIdentity() {
        formatVersion = 2;

        Collection reindexed = reindexCollection();

        assertThat(getFirstCreatedTs(reindexed)).isEqualTo(reindexed.getCreatedTs());
    }

    @Test
    void identityConditionSurvivesAReindexButNoReplacement() {
        Collection first = executeCommand(createCollection("first", 1));
        Collection second = executeCommand(createCollection("second", 1));
        var _ = reindexCollection();
        Command publication = createCommand(createPublication(first, "a").setIfIdentityTs(getIdentityTs(original)));

        var _ = executeCommand(publication);

        assertThat(getFailureCode(createPublication(second, "a").setIfIdentityTs(getIdentityTs(original))))
                .isEqualTo("collection_exists");
        assertThat(getFailureCode(publication.getPublishCollection().toBuilder()))
                .isEqualTo("collection_not_found");
    }

    @Test
    void unchangedConditionCoversTheCommandsOwnCut() {
        Collection source = executeCommand(createCollection("source", 1));
        PublishCollection.Builder publication =
                createPublication(source, "a").setIfUnchangedAfterTs(state.getLatestTs());

        assertThat(applyEntry(createWrite(original), createCommand(publication))
                        .getFirst()
                        .getFailure()
                        .getCode())
                .isEqualTo("collection_exists");
        assertThat(getFailureCode(publication)).isEqualTo("collection_exists");

        publication.setIfUnchangedAfterTs(state.getLatestTs());
        assertThat(applyEntry(createWrite(source), createCommand(publication))).noneMatch(Reply::hasFailure);
    }

    @Test
    void unchangedConditionFailsAfterAReplacementOrADrop() {
        Collection source = executeCommand(createCollection("source", 1));
        Collection other = executeCommand(createCollection("other", 1));
        PublishCollection.Builder publication =
                createPublication(source, "a").setIfUnchangedAfterTs(state.getLatestTs());

        var _ = executeCommand(createCommand(createPublication(other, "a")));
        assertThat(getFailureCode(publication)).isEqualTo("collection_exists");
        var _ = executeCommand(dropCollection(other.getId()));
        assertThat(getFailureCode(publication)).isEqualTo("collection_exists");
    }

    private Collection createCopy() {
        return executeCommand(Command.newBuilder()
                .setCreateCollection(CreateCollection.newBuilder()
                        .setName(CollectionNames.createHiddenName("a", requestCount))
                        .setIsReindexed(true)
                        .setTtlMs(60_000))
                .build());
    }

    private Collection reindexCollection() {
        return executeCommand(
                createCommand(createPublication(createCopy(), "a").setCopiedThroughTs(state.getLatestTs())));
    }

    private static PublishCollection.Builder createPublication(Collection source, String name) {
        return PublishCollection.newBuilder()
                .setCollectionId(source.getId())
                .setSourceName(source.getName())
                .setName(name)
                .setDropsPredecessor(true)
                .setCommitDeadlineTs(Long.MAX_VALUE);
    }

    private static Command createCommand(PublishCollection.Builder publication) {
        return Command.newBuilder().setPublishCollection(publication).build();
    }

    private Entry.Builder createWrite(Collection collection) {
        recordCount++;
        return Entry.newBuilder()
                .addShardReports(ShardReport.newBuilder()
                        .setAfterIndex(recordCount - 2)
                        .setLastIndex(recordCount - 1)
                        .setNextSequence(recordCount)
                        .putNextSequenceByCollection(collection.getId(), recordCount));
    }

    private Collection executeCommand(Command command) {
        Reply reply = applyEntry(Entry.newBuilder(), command).getFirst();
        assertThat(reply.getFailure().getMessage()).isEmpty();
        return reply.getCommandResult().getCollection();
    }

    private String getFailureCode(PublishCollection.Builder publication) {
        return applyEntry(Entry.newBuilder(), createCommand(publication))
                .getFirst()
                .getFailure()
                .getCode();
    }

    private List<Reply> applyEntry(Entry.Builder entry, Command... commands) {
        state = new ControllerState(state.buildSnapshot());
        long ts = state.getLatestTs() + 1_000;
        entry.setFormatVersion(formatVersion)
                .setClockTs(ts)
                .addNewLogShards(LogShard.newBuilder().setSequencedIndex(-1));
        for (Command command : commands) {
            entry.addCommandsBuilder()
                    .setCommand(command)
                    .setIssuedTs(ts)
                    .getIdBuilder()
                    .setRequestId(requestCount++);
        }
        return state.applyEntry(1, entry.build()).replies();
    }
}
