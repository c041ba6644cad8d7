package io.tidemark.api.cluster;

import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.SegmentInfo;
import java.util.List;

/** One file of a segment, with the size and checksum that every copy must have. */
public record SegmentObject(int partition, String segmentName, SegmentFile file) {
    /** The file with a segment's keys and timestamps, without which its other files cannot be read. */
    public static final String ROWS_EXTENSION = "rows";

    public static String formatKey(String segmentName, String extension) {
        return segmentName + "." + extension;
    }

    public static List<SegmentObject> listObjects(int partition, List<SegmentInfo> segments) {
        return segments.stream()
                .flatMap(segment -> segment.getFilesList().stream()
                        .map(file -> new SegmentObject(partition, segment.getName(), file)))
                .toList();
    }

    public static List<SegmentObject> listObjects(PartitionManifest manifest) {
        return listObjects(manifest.getPartition(), PartialRepairs.listAllSegments(manifest));
    }

    public String getKey() {
        return formatKey(segmentName, file.getExtension());
    }

    public boolean isReferenced(ClusterView view) {
        return PartialRepairs.listAllSegments(view.getManifest(partition)).stream()
                .anyMatch(segment -> segment.getName().equals(segmentName));
    }

    public boolean isDamaged(ClusterView view) {
        return DamagedSegment.listDamagedObjects(view.getManifest(partition)).contains(this);
    }
}
