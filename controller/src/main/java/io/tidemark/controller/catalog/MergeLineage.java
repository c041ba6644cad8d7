package io.tidemark.controller.catalog;

import io.tidemark.api.cluster.MergeRecords;
import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.proto.Garbage;
import io.tidemark.api.proto.ManifestEdit;
import io.tidemark.api.proto.MergeRecord;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentDamage;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.controller.proto.Request;
import io.tidemark.controller.proto.StateSnapshot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The flushes and merges within the log's retention. A copy of the object store from that period has the inputs of a merge instead
 * of its output, and only these records have their ranges and checksums.
 */
public final class MergeLineage {
    /** Parsed records take 5.2 times their serialized size, without the map. */
    private static final int HEAP_BYTES_PER_SERIALIZED_BYTE = 6;

    /** In commit order. */
    private final SequencedMap<String, MergeRecord> recordsByOutput = new LinkedHashMap<>();

    private long serializedBytes;

    public MergeLineage(StateSnapshot snapshot) {
        snapshot.getMergeRecordsList().forEach(this::addRecord);
    }

    public long estimateHeapBytes() {
        return serializedBytes * HEAP_BYTES_PER_SERIALIZED_BYTE;
    }

    private void addRecord(MergeRecord record) {
        serializedBytes += measureBytes(record) - measureBytes(recordsByOutput.put(record.getOutputName(), record));
    }

    private void removeRecord(String outputName) {
        serializedBytes -= measureBytes(recordsByOutput.remove(outputName));
    }

    private static int measureBytes(@Nullable MergeRecord record) {
        return record == null ? 0 : record.getSerializedSize();
    }

    /** @param previous the manifest before {@code edit} */
    void recordEdit(ManifestEdit edit, PartitionManifest previous, long ts) {
        if (edit.getIsLoss()) {
            // A plain merge of the inputs would regain the documents that the loss removed.
            edit.getLossRecordsList()
                    .forEach(record -> addRecord(record.toBuilder().setTs(ts).build()));
            return;
        }
        Predicate<SegmentInfo> isRecorded = segment -> segment.getExpiresTs() == 0 || edit.getRecordsFullLineage();
        List<SegmentInfo> inputs = new ArrayList<>(selectSegments(
                previous,
                isRecorded.and(segment -> edit.getRemovedSegmentsList().contains(segment.getName()))));
        if (inputs.isEmpty() && !edit.getRecordsFullLineage()) {
            return;
        }
        if (edit.getFlushedTs() != 0) {
            inputs.add(SegmentInfo.newBuilder()
                    .setAfterTs(edit.getExpectedFlushedTs())
                    .setThroughTs(edit.getFlushedTs())
                    .build());
        }
        long afterTs = inputs.stream()
                .filter(input -> input.getExpiresTs() == 0)
                .mapToLong(SegmentInfo::getAfterTs)
                .min()
                .orElse(0);
        edit.getAddedSegmentsList().stream().filter(isRecorded).forEach(output -> {
            MergeRecord.Builder record = MergeRecord.newBuilder()
                    .setOutputName(output.getName())
                    .addAllInputs(inputs)
                    .setTs(ts);
            if (output.getExpiresTs() != 0) {
                record.addAllOlderSegments(selectSegments(
                        previous, older -> older.getExpiresTs() == 0 && older.getThroughTs() <= afterTs));
            }
            addRecord(record.build());
        });
    }

    private static List<SegmentInfo> selectSegments(PartitionManifest manifest, Predicate<SegmentInfo> isSelected) {
        return manifest.getSegmentsList().stream()
                .filter(isSelected)
                .map(segment -> segment.toBuilder()
                        .clearSampledCollectionIds()
                        .clearCollectionIds()
                        .clearCollectionBitmap()
                        .build())
                .toList();
    }

    /**
     * Adds the records that release 0.4.0 omitted for history segments. Such a segment has the inputs of the ordinary output
     * of its merge, unless a repair wrote both.
     */
    public void recordLegacyHistory(PartitionManifest manifest, long ts) {
        if (manifest.getDetectedDamageCount() > 0) {
            return;
        }
        for (SegmentInfo history : selectSegments(manifest, segment -> segment.getExpiresTs() != 0)) {
            MergeRecord sibling = recordsByOutput.get(history.getName().replaceFirst("-history$", ""));
            List<SegmentInfo> olderSegments = sibling == null ? null : findOlderSegments(manifest, sibling);
            if (sibling != null && olderSegments != null && !recordsByOutput.containsKey(history.getName())) {
                addRecord(sibling.toBuilder()
                        .setOutputName(history.getName())
                        .setTs(ts)
                        .addAllOlderSegments(olderSegments)
                        .build());
            }
        }
    }

    /** Returns the segments and ancestors that precede the output of {@code target}, or null if it has no descendant. */
    private @Nullable List<SegmentInfo> findOlderSegments(PartitionManifest manifest, MergeRecord target) {
        List<SegmentInfo> olderSegments = new ArrayList<>();
        Deque<SegmentInfo> pending = new ArrayDeque<>(selectSegments(manifest, segment -> segment.getExpiresTs() == 0));
        while (!pending.isEmpty()) {
            SegmentInfo segment = pending.removeFirst();
            if (segment.getName().equals(target.getOutputName())) {
                return olderSegments;
            }
            if (segment.getThroughTs() <= target.getInputs(0).getAfterTs()) {
                olderSegments.add(segment);
            } else {
                pending = new ArrayDeque<>(recordsByOutput
                        .getOrDefault(segment.getName(), MergeRecord.getDefaultInstance())
                        .getInputsList());
            }
        }
        return null;
    }

    public List<MergeRecord> listRecordsAfter(long ts) {
        return recordsByOutput.sequencedValues().reversed().stream()
                .takeWhile(record -> record.getTs() > ts)
                .toList();
    }

    /** Keeps the records of {@code retainedNames} and of their ancestors. */
    public void expireRecords(long throughTs, Collection<String> retainedNames) {
        List<String> expiredNames = recordsByOutput.values().stream()
                .takeWhile(record -> record.getTs() <= throughTs)
                .map(MergeRecord::getOutputName)
                .toList();
        Map<String, MergeRecord> retained = collectLineage(retainedNames);
        expiredNames.stream().filter(name -> !retained.containsKey(name)).forEach(this::removeRecord);
    }

    private Map<String, MergeRecord> collectLineage(Collection<String> segmentNames) {
        Map<String, MergeRecord> lineage = new LinkedHashMap<>();
        Deque<String> outputNames = new ArrayDeque<>(segmentNames);
        while (!outputNames.isEmpty()) {
            MergeRecord record = recordsByOutput.get(outputNames.remove());
            if (record != null && lineage.putIfAbsent(record.getOutputName(), record) == null) {
                MergeRecords.listSources(record).forEach(source -> outputNames.add(source.getName()));
            }
        }
        return lineage;
    }

    /** Makes the ancestors of damaged segments neither garbage nor orphans. */
    public void withholdRepairSources(
            Garbage.Builder garbage, List<PartitionManifest> manifests, Request.GetGarbage request) {
        List<String> damagedNames = manifests.stream()
                .flatMap(manifest -> manifest.getDamageList().stream())
                .map(SegmentDamage::getSegmentName)
                .toList();
        manifests.stream().filter(manifest -> manifest.getDamageCount() > 0).forEach(garbage::addDamagedManifests);
        Set<String> withheldKeys = new HashSet<>();
        for (MergeRecord record : collectLineage(damagedNames).values()) {
            List<SegmentInfo> sources = MergeRecords.listSources(record);
            List<String> inputNames = sources.stream().map(SegmentInfo::getName).toList();
            for (SegmentInfo input : sources) {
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

    public void writeSnapshot(StateSnapshot.Builder snapshot) {
        snapshot.addAllMergeRecords(recordsByOutput.values());
    }
}
