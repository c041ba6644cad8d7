package io.tidemark.controller.catalog;

import static io.tidemark.controller.ControllerFixtures.beginAttempt;
import static io.tidemark.controller.ControllerFixtures.createCollection;
import static io.tidemark.controller.ControllerFixtures.createSegment;
import static io.tidemark.controller.ControllerFixtures.editManifest;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.CollectionNames;
import io.tidemark.api.Limits;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.CreateCollection;
import io.tidemark.api.proto.Garbage;
import io.tidemark.api.proto.LoadPhase;
import io.tidemark.api.proto.LoadStatus;
import io.tidemark.api.proto.LoadTaskReport;
import io.tidemark.api.proto.ManifestEdit;
import io.tidemark.api.proto.ObjectStoreBinding;
import io.tidemark.api.proto.PublishCollection;
import io.tidemark.api.proto.ReportDamage;
import io.tidemark.api.proto.UpdateLoad;
import io.tidemark.controller.proto.CommandId;
import io.tidemark.controller.proto.Entry;
import io.tidemark.controller.proto.Genesis;
import io.tidemark.controller.proto.IdentifiedCommand;
import io.tidemark.controller.proto.Reply;
import io.tidemark.controller.proto.Request;
import io.tidemark.controller.sequencer.StoredFormat;
import io.tidemark.controller.state.ControllerState;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The state is restored from its snapshot before every command. */
class BulkLoadsTest {
    private ControllerState state = ControllerState.createCluster(
            Genesis.newBuilder().setPartitionCount(2).build());
    private long clockTs = 1_000_000;
    private Collection collection = startLoad(2, 0);

    @Test
    void tasksOfALostWorkerPassToOthersAndItsLateResultsAreIgnored() {
        assertThat(submitUpdate(createUpdate(1, 0)).getOwnedIndexesList()).containsExactly(0);
        assertThat(submitUpdate(createUpdate(2, 1)).getOwnedIndexesList()).containsExactly(1);
        assertThat(submitUpdate(createUpdate(3, 1)).getOwnedIndexesList()).isEmpty();
        assertThat(finishTask(1, LoadPhase.LOAD_READING, 0).getOwnedIndexesList())
                .isEmpty();

        clockTs += 21_000_000;
        assertThat(submitUpdate(createUpdate(1, 0)).getVacantIndex()).isEqualTo(1);
        assertThat(submitUpdate(createUpdate(3, 1)).getOwnedIndexesList()).containsExactly(1);
        assertThat(finishTask(2, LoadPhase.LOAD_READING, 1).getPhase()).isEqualTo(LoadPhase.LOAD_READING);
        assertThat(finishTask(3, LoadPhase.LOAD_READING, 1).getOwnedIndexesList())
                .containsExactly(0);
        assertThat(submitUpdate(createUpdate(1, 0).setNeedsInputWorkerIds(true)).getInputWorkerIdsList())
                .containsExactly(1L, 3L);

        clockTs += 21_000_000;
        assertThat(finishTask(1, LoadPhase.LOAD_BUILDING, 1).getOwnedIndexesList())
                .containsExactly(0);
        assertThat(finishTask(3, LoadPhase.LOAD_BUILDING, 0).getPhase()).isEqualTo(LoadPhase.LOAD_BUILDING);
        assertThat(listGarbage().getReferencedSegmentsList()).isEmpty();

        long loadedTs =
                finishTask(1, LoadPhase.LOAD_BUILDING, 0).getCollection().getLoadedTs();
        assertThat(state.listManifests()).allMatch(manifest -> manifest.getLoadTs() == loadedTs);
        assertThat(listGarbage().getReferencedSegmentsList()).containsExactly("a1-p0-1", "a1-p1-1");
        assertThat(listGarbage().getActiveAttemptIdsList()).isEmpty();
        assertThat(finishTask(1, LoadPhase.LOAD_PUBLISHING, 0).getCollection().getName())
                .isEqualTo("tickets");
        assertThat(submitUpdate(createUpdate(3, 1).setAbortsLoad(true)).getPhase())
                .isEqualTo(LoadPhase.LOAD_PUBLISHED);
    }

    @Test
    void loadReplacesNoCollectionThatTookItsNameLater() {
        attachSegments(1);
        long laterId = submitCommand(createCollection("tickets", 1).toBuilder())
                .getCommandResult()
                .getCollection()
                .getId();
        UpdateLoad.Builder publication = createUpdate(1, 0).setDropsPredecessor(true);
        publication.addReportsBuilder().setPhase(LoadPhase.LOAD_PUBLISHING).setIsFinished(true);

        Reply reply = submitCommand(Command.newBuilder().setUpdateLoad(publication));

        assertThat(reply.getFailure().getMessage()).contains("created or replaced during the load");
        collection = startLoad(2, 1);
        attachSegments(2);
        assertThat(submitUpdate(publication.setCollectionId(collection.getId())).getPhase())
                .isEqualTo(LoadPhase.LOAD_PUBLISHED);
        assertThat(state.buildFullView(0).getDrops(0).getCollectionId()).isEqualTo(laterId);
    }

    @Test
    void delayedHeartbeatPublishesNothingUntilItsWorkerRepeatsIt() {
        attachSegments(1);
        UpdateLoad.Builder publication = createUpdate(1, 0).setPublicationDeadlineTs(state.getLatestTs());
        publication.addReportsBuilder().setPhase(LoadPhase.LOAD_PUBLISHING).setIsFinished(true);

        LoadStatus status = submitUpdate(publication);

        assertThat(status.getPhase()).isEqualTo(LoadPhase.LOAD_PUBLISHING);
        assertThat(submitUpdate(publication.setPublicationDeadlineTs(status.getTs() + 10))
                        .getPhase())
                .isEqualTo(LoadPhase.LOAD_PUBLISHED);
    }

    @Test
    void aMoveOfTheStoreEndsTheLoadAndSaysSo() {
        ObjectStoreBinding.Builder binding = ObjectStoreBinding.newBuilder().setId(1);
        var _ = submitCommand(Command.newBuilder().setBindObjectStore(binding));
        assertThat(submitUpdate(createUpdate(1, 0)).getOwnedIndexesList()).containsExactly(0);

        var _ = submitCommand(
                Command.newBuilder().setBindObjectStore(binding.setId(2).setReplacedId(1)));

        Reply reply = submitCommand(Command.newBuilder().setUpdateLoad(createUpdate(1, 0)));
        assertThat(reply.getFailure().getMessage()).contains("moved the store");
    }

    @Test
    void silentLoadEndsWithItsAttempt() {
        assertThat(listGarbage().getActiveAttemptIdsList()).containsExactly(1L);
        clockTs += 61_000_000;
        var _ = submitCommand(Command.newBuilder().setRequestFlush(true));
        assertThat(listGarbage().getActiveAttemptIdsList()).isEmpty();
        assertThat(submitCommand(Command.newBuilder().setUpdateLoad(createUpdate(1, 0)))
                        .getFailure()
                        .getCode())
                .isEqualTo("collection_not_found");
    }

    @Test
    void refusesWhatWouldPublishOnlyAPartOfTheRows() {
        var _ = submitUpdate(createUpdate(1, 0));
        assertThat(submitCommand(Command.newBuilder()
                                .setUpdateLoad(createUpdate(2, 0).setInputFingerprint(1)))
                        .getFailure()
                        .getMessage())
                .contains("another input");
        assertThat(submitCommand(createStart(3, 0)).getFailure().getMessage()).contains("has 2 workers, not 3");
        assertThat(submitCommand(Command.newBuilder()
                                .setPublishCollection(PublishCollection.newBuilder()
                                        .setCollectionId(collection.getId())
                                        .setName("tickets")
                                        .setCommitDeadlineTs(Long.MAX_VALUE)))
                        .getFailure()
                        .getMessage())
                .contains("has not finished");
    }

    @Test
    void segmentGoesFirstOnlyIfItIsTheLargestAndNoEditSpansIt() {
        long attemptId = submitCommand(beginAttempt("indexer").toBuilder())
                .getCommandResult()
                .getAttemptId();
        ManifestEdit.Builder flush = ManifestEdit.newBuilder()
                .setAttemptId(attemptId)
                .setFlushedTs(100)
                .addAddedSegments(createSegment("a2-old", 50, 100).setKeyCount(9));
        assertThat(isEditApplied(flush)).isTrue();
        attachSegments(1);
        collection = startLoad(2, 1);
        attachSegments(3);
        collection = startLoad(2, 2);
        attachSegments(4);

        flush.setExpectedFlushedTs(100).setFlushedTs(200);
        assertThat(isEditApplied(flush.clone()
                        .addRemovedSegments("a2-old")
                        .setAddedSegments(0, createSegment("a2-spanning", 50, 200))))
                .isFalse();
        assertThat(isEditApplied(flush.setAddedSegments(0, createSegment("a2-new", 100, 200))))
                .isTrue();
        assertThat(state.getManifest(0).getSegmentsList())
                .extracting(segment -> segment.getName() + " " + segment.getAfterTs() + " " + segment.getThroughTs())
                .containsExactly(
                        "a1-p0-1 50 50", "a2-old 50 100", "a3-p0-1 100 100", "a4-p0-1 100 100", "a2-new 100 200");
    }

    @Test
    void aLoadWithADamagedSegmentIsNotPublished() {
        attachSegments(1);
        ReportDamage.Builder damage = ReportDamage.newBuilder();
        damage.addDamagedObjectsBuilder().setKey("a1-p0-1.rows");
        var _ = submitCommand(Command.newBuilder().setReportDamage(damage));
        UpdateLoad.Builder update = createUpdate(1, 0);
        update.addReportsBuilder().setPhase(LoadPhase.LOAD_PUBLISHING).setIsFinished(true);
        PublishCollection.Builder replacement = PublishCollection.newBuilder()
                .setCollectionId(collection.getId())
                .setName("articles")
                .setDropsPredecessor(true)
                .setCommitDeadlineTs(Long.MAX_VALUE);
        var _ = submitCommand(createCollection("articles", 1).toBuilder());

        assertThat(List.of(
                        submitCommand(Command.newBuilder().setUpdateLoad(update)),
                        submitCommand(Command.newBuilder().setPublishCollection(replacement))))
                .allMatch(reply -> reply.getFailure().getMessage().contains("is damaged in the object store"));

        var _ = submitCommand(
                Command.newBuilder().setReportDamage(ReportDamage.newBuilder().addValidKeys("a1-p0-1.rows")));
        assertThat(submitUpdate(update).getPhase()).isEqualTo(LoadPhase.LOAD_PUBLISHED);
    }

    private boolean isEditApplied(ManifestEdit.Builder edit) {
        return submitCommand(editManifest(edit).toBuilder()).getCommandResult().getEditApplied(0);
    }

    private void attachSegments(long attemptId) {
        var _ = submitUpdate(createUpdate(2, 1));
        var _ = finishTask(2, LoadPhase.LOAD_READING, 1);
        for (LoadStatus status = submitUpdate(createUpdate(1, 0)); status.getPhase() != LoadPhase.LOAD_PUBLISHING; ) {
            status = finishTask(attemptId, 1, status.getPhase(), status.getOwnedIndexes(0));
        }
    }

    private LoadStatus finishTask(long workerId, LoadPhase phase, int index) {
        return finishTask(1, workerId, phase, index);
    }

    private LoadStatus finishTask(long attemptId, long workerId, LoadPhase phase, int index) {
        LoadTaskReport.Builder report =
                LoadTaskReport.newBuilder().setPhase(phase).setIndex(index).setIsFinished(true);
        if (phase == LoadPhase.LOAD_BUILDING) {
            report.setSegment(createSegment("a" + attemptId + "-p" + index + "-" + workerId, 0, 1)
                    .setKeyCount(10)
                    .addCollectionIds(collection.getId()));
        }
        return submitUpdate(createUpdate(workerId, workerId == 1 ? 0 : 1).addReports(report));
    }

    private UpdateLoad.Builder createUpdate(long workerId, int inputIndex) {
        return UpdateLoad.newBuilder()
                .setCollectionId(collection.getId())
                .setWorkerId(workerId)
                .setInputIndex(inputIndex)
                .setMaxBuildCount(1);
    }

    private LoadStatus submitUpdate(UpdateLoad.Builder update) {
        Reply reply = submitCommand(Command.newBuilder().setUpdateLoad(update));
        assertThat(reply.getFailure().getMessage()).isEmpty();
        return reply.getCommandResult().getLoadStatus();
    }

    private Collection startLoad(int inputCount, long loadId) {
        return submitCommand(createStart(inputCount, loadId)).getCommandResult().getCollection();
    }

    private static Command.Builder createStart(int inputCount, long loadId) {
        return Command.newBuilder()
                .setCreateCollection(CreateCollection.newBuilder()
                        .setName(CollectionNames.createHiddenName("tickets", loadId))
                        .setTtlMs(Limits.LOAD_TTL_MS)
                        .setLoadInputCount(inputCount));
    }

    private Garbage listGarbage() {
        return state.listGarbage(
                Request.GetGarbage.newBuilder().setIncludeReferences(true).build());
    }

    private Reply submitCommand(Command.Builder command) {
        state = new ControllerState(state.buildSnapshot());
        Entry entry = Entry.newBuilder()
                .setFormatVersion(StoredFormat.VERSION)
                .setClockTs(++clockTs)
                .addCommands(IdentifiedCommand.newBuilder()
                        .setId(CommandId.newBuilder().setRequestId(clockTs))
                        .setIssuedTs(clockTs)
                        .setCommand(command))
                .build();
        return state.applyEntry(1, entry).replies().getFirst();
    }
}
