package io.tidemark.controller.state;

import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.proto.Garbage;
import io.tidemark.api.proto.ManifestEdit;
import io.tidemark.api.proto.MergeRecord;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.controller.proto.Request;
import io.tidemark.controller.proto.StateSnapshot;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;

/**
 * The merges within the log's retention. A copy of the object store from that period has the inputs of a merge instead
 * of its output, and only these records have their ranges and checksums.
 */
final class MergeLineage {
    /** In commit order. */
    private final SequencedMap<String, MergeRecord> recordsByOutput = new LinkedHashMap<>();

    MergeLineage(StateSnapshot snapshot) {
        snapshot.getMergeRecordsList().forEach(record -> recordsByOutput.put(record.getOutputName(), record));
    }

    /** @param previous the manifest before {@code edit} */
    void recordEdit(ManifestEdit edit, PartitionManifest previous, long ts) {
        List<SegmentInfo> inputs = previous.getSegmentsList().stream()
                .filter(segment -> segment.getExpiresTs() == 0
                        && edit.getRemovedSegmentsList().contains(segment.getName()))
                .map(segment -> segment.toBuilder()
                        .clearSampledCollectionIds()
                        .clearCollectionIds()
                        .build())
                .toList();
        // The inputs of an accepted loss have documents that its output must not regain.
        if (inputs.isEmpty() || edit.getIsLoss()) {
            return;
        }
        // A flush that also merges has one more input, without files: its range of the log.
        List<SegmentInfo> logRange = edit.getFlushedTs() == 0
                ? List.of()
                : List.of(SegmentInfo.newBuilder()
                        .setAfterTs(edit.getExpectedFlushedTs())
                        .setThroughTs(edit.getFlushedTs())
                        .build());
        for (SegmentInfo output : edit.getAddedSegmentsList()) {
            if (output.getExpiresTs() == 0) {
                recordsByOutput.put(
                        output.getName(),
                        MergeRecord.newBuilder()
                                .setOutputName(output.getName())
                                .addAllInputs(inputs)
                                .addAllInputs(logRange)
                                .setTs(ts)
                                .build());
            }
        }
    }

    void expireRecords(long throughTs) {
        while (!recordsByOutput.isEmpty()
                && recordsByOutput.firstEntry().getValue().getTs() <= throughTs) {
            recordsByOutput.pollFirstEntry();
        }
    }

    /** Makes the ancestors of damaged segments neither garbage nor orphans. */
    void withholdRepairSources(Garbage.Builder garbage, List<PartitionManifest> manifests, Request.GetGarbage request) {
        Deque<String> outputNames = new ArrayDeque<>();
        manifests.forEach(
                manifest -> manifest.getDamageList().forEach(damage -> outputNames.add(damage.getSegmentName())));
        Set<String> withheldKeys = new HashSet<>();
        while (!outputNames.isEmpty()) {
            MergeRecord record = recordsByOutput.get(outputNames.remove());
            if (record == null) {
                continue;
            }
            List<String> inputNames =
                    record.getInputsList().stream().map(SegmentInfo::getName).toList();
            outputNames.addAll(inputNames);
            for (SegmentInfo input : record.getInputsList()) {
                input.getFilesList()
                        .forEach(file ->
                                withheldKeys.add(SegmentObject.formatKey(input.getName(), file.getExtension())));
            }
            if (request.getIncludeReferences()) {
                garbage.addDamagedLineage(record).addAllReferencedSegments(inputNames);
            }
        }
        List<String> releasedKeys = garbage.getObjectKeysList().stream()
                .filter(key -> !withheldKeys.contains(key))
                .toList();
        garbage.clearObjectKeys().addAllObjectKeys(releasedKeys);
    }

    void writeSnapshot(StateSnapshot.Builder snapshot) {
        snapshot.addAllMergeRecords(recordsByOutput.values());
    }
}
