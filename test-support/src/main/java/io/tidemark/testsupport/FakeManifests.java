package io.tidemark.testsupport;

import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.CommandResult;
import io.tidemark.api.proto.Garbage;
import io.tidemark.api.proto.ManifestEdit;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;

/** The manifests, attempts and garbage of a {@link FakeController}. A removed segment is garbage at once. */
final class FakeManifests {
    private final List<PartitionManifest> manifests = new CopyOnWriteArrayList<>();
    private final Map<String, Long> attemptIdByNode = new HashMap<>();
    private final Set<String> garbageKeys = new HashSet<>();
    private long nextAttemptId = 1;
    private long manifestVersion;

    FakeManifests(int partitionCount) {
        for (int partition = 0; partition < partitionCount; partition++) {
            manifests.add(PartitionManifest.newBuilder().setPartition(partition).build());
        }
    }

    PartitionManifest getManifest(int partition) {
        return manifests.get(partition);
    }

    synchronized void setManifest(PartitionManifest manifest) {
        manifests.set(manifest.getPartition(), manifest);
    }

    synchronized void abortAttempts() {
        attemptIdByNode.clear();
    }

    /** Ignores a command that concerns no attempt, manifest or garbage. */
    synchronized void applyCommand(Command command, CommandResult.Builder result) {
        if (command.hasBeginAttempt()) {
            attemptIdByNode.put(command.getBeginAttempt().getNodeName(), nextAttemptId);
            result.setAttemptId(nextAttemptId++);
        }
        if (command.hasEditManifests()) {
            result.setAttemptId(
                    attemptIdByNode.getOrDefault(command.getEditManifests().getNodeName(), 0L));
        }
        command.getConfirmDeletion().getObjectKeysList().forEach(garbageKeys::remove);
        command.getEditManifests().getEditsList().forEach(edit -> result.addEditApplied(applyEdit(edit)));
    }

    private boolean applyEdit(ManifestEdit edit) {
        PartitionManifest manifest = manifests.get(edit.getPartition());
        List<SegmentInfo> removedSegments = manifest.getSegmentsList().stream()
                .filter(segment -> edit.getRemovedSegmentsList().contains(segment.getName()))
                .toList();
        if (!attemptIdByNode.containsValue(edit.getAttemptId())
                || removedSegments.size() != edit.getRemovedSegmentsCount()
                || (edit.getFlushedTs() != 0 && edit.getExpectedFlushedTs() != manifest.getFlushedTs())) {
            garbageKeys.addAll(FakeController.listKeys(edit.getAddedSegmentsList()));
            return false;
        }
        garbageKeys.addAll(FakeController.listKeys(removedSegments));
        List<SegmentInfo> segments = new ArrayList<>(manifest.getSegmentsList());
        segments.removeAll(removedSegments);
        segments.addAll(edit.getAddedSegmentsList());
        segments.sort(Comparator.comparingLong(SegmentInfo::getAfterTs));
        manifests.set(
                edit.getPartition(),
                manifest.toBuilder()
                        .setVersion(
                                segments.equals(manifest.getSegmentsList()) ? manifest.getVersion() : ++manifestVersion)
                        .setFlushedTs(Math.max(manifest.getFlushedTs(), edit.getFlushedTs()))
                        .clearSegments()
                        .addAllSegments(segments)
                        .build());
        return true;
    }

    synchronized Garbage getGarbage(boolean includeReferences) {
        Garbage.Builder garbage = Garbage.newBuilder().addAllObjectKeys(garbageKeys);
        if (includeReferences) {
            garbage.setNextAttemptId(nextAttemptId).addAllActiveAttemptIds(attemptIdByNode.values());
            manifests.stream()
                    .flatMap(manifest -> manifest.getSegmentsList().stream())
                    .forEach(segment -> garbage.addReferencedSegments(segment.getName()));
        }
        return garbage.build();
    }
}
