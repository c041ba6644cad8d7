package io.tidemark.indexer.task;

import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.SegmentFiles;
import io.tidemark.platform.DiskLimits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Fits flushes and merges into the free disk space. A merge that cannot finish would take the space of flushes again at
 * each retry, so it does not start. Confined to the coordinator thread.
 */
public final class TaskDiskBudget {
    private static final long MIN_FLUSHABLE_BYTES = 1 << 20;
    /** A segment of ordinary text has 2.4 times the bytes of its log records. */
    private static final int FLUSH_EXPANSION = 4;

    private final Path cacheDirectory;
    /** Null for a remote store. */
    private final @Nullable Path storeDirectory;
    /** On one file system, a local store links files that it has no space to copy. */
    private final boolean canLinkObjects;

    private final Map<List<String>, Demand> demandsByInputNames = new HashMap<>();

    private record Demand(long downloadBytes, long outputBytes) {
        Demand add(Demand other) {
            return new Demand(downloadBytes + other.downloadBytes, outputBytes + other.outputBytes);
        }
    }

    /** @param cacheDirectory has a directory for each partition */
    public TaskDiskBudget(Path cacheDirectory, String storeLocation) {
        this.cacheDirectory = cacheDirectory;
        try {
            Path store = Path.of(storeLocation);
            storeDirectory = Files.isDirectory(store) ? store.toRealPath() : null;
            canLinkObjects = storeDirectory != null
                    && Files.getFileStore(store).equals(Files.getFileStore(Files.createDirectories(cacheDirectory)));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Returns how much of the log can be flushed at once. Each such step lets the log free more than it takes. */
    public long computeFlushableBytes() {
        return Math.max(
                MIN_FLUSHABLE_BYTES, DiskLimits.getDisk(cacheDirectory).readUnreservedBytes() / FLUSH_EXPANSION);
    }

    public boolean isDiskLow() {
        return DiskLimits.getDisk(cacheDirectory).isLow();
    }

    public boolean hasLocalStore() {
        return storeDirectory != null;
    }

    public boolean isStoreLowAfter(long sizeBytes) {
        return storeDirectory != null && DiskLimits.getDisk(storeDirectory).isLowAfter(sizeBytes);
    }

    /** Returns true if a cached file would only duplicate an object on the same disk. */
    public boolean sharesDiskWithStore() {
        return canLinkObjects;
    }

    /** Returns {@code merge} if it fits, or else a rewrite that frees space, or else a merge of its newer inputs. */
    public Optional<MergePolicy.Merge> selectFittingMerge(int partition, MergePolicy.Merge merge, Retention retention) {
        if (hasSpace(estimateDemand(partition, merge, retention))) {
            return Optional.of(merge);
        }
        for (SegmentInfo input : merge.inputs()) {
            MergePolicy.Merge rewrite = new MergePolicy.Merge(
                    List.of(input),
                    merge.includesOldest() && input.equals(merge.inputs().getFirst()));
            if (MergePolicy.selectRewrite(rewrite.inputs(), retention).isPresent()
                    && hasSpace(estimateDemand(partition, rewrite, retention))) {
                return Optional.of(rewrite);
            }
        }
        return MergePolicy.selectMerge(merge.inputs().subList(1, merge.inputs().size()), retention)
                .flatMap(smaller ->
                        selectFittingMerge(partition, new MergePolicy.Merge(smaller.inputs(), false), retention));
    }

    /** Returns false if the merge must wait. Otherwise, {@link #releaseSpace} must follow. */
    public boolean tryReserveSpace(int partition, MergePolicy.Merge merge, Retention retention) {
        Demand demand = estimateDemand(partition, merge, retention);
        if (!hasSpace(demandsByInputNames.values().stream().reduce(demand, Demand::add))) {
            return false;
        }
        demandsByInputNames.put(
                merge.inputs().stream().map(SegmentInfo::getName).toList(), demand);
        return true;
    }

    public void releaseSpace(List<String> inputNames) {
        demandsByInputNames.remove(inputNames);
    }

    private boolean hasSpace(Demand demand) {
        return hasSpace(cacheDirectory, demand.outputBytes + (canLinkObjects ? 0 : demand.downloadBytes))
                && (storeDirectory == null || hasSpace(storeDirectory, demand.outputBytes));
    }

    private static boolean hasSpace(Path directory, long sizeBytes) {
        return DiskLimits.getDisk(directory).hasUnreservedSpace(sizeBytes);
    }

    /** An estimate that is too low is safe, because the write fails before it takes reserved space. */
    private Demand estimateDemand(int partition, MergePolicy.Merge merge, Retention retention) {
        Path directory = cacheDirectory.resolve(Integer.toString(partition));
        long downloadBytes = 0;
        for (SegmentInfo input : merge.inputs()) {
            for (SegmentFile file : input.getFilesList()) {
                if (!Files.exists(directory.resolve(SegmentFiles.getFileName(input, file)))) {
                    downloadBytes += file.getSizeBytes();
                }
            }
        }
        return new Demand(downloadBytes, estimateOutputBytes(merge, retention));
    }

    public static long estimateOutputBytes(MergePolicy.Merge merge, Retention retention) {
        double outputBytes = 0;
        long rowCount = 0;
        long deleteCount = 0;
        for (SegmentInfo input : merge.inputs()) {
            double keptFraction = input.getSampledCollectionIdsList().stream()
                    .mapToInt(id -> retention.isCollectionDropped().test(id) ? 0 : 1)
                    .average()
                    .orElse(1);
            for (SegmentFile file : input.getFilesList()) {
                outputBytes += keptFraction * file.getSizeBytes();
            }
            rowCount += input.getRowCount();
            if (merge.includesOldest() && input.getThroughTs() <= retention.gcHorizonTs()) {
                deleteCount += Math.max(0, input.getKeyCount() - input.getRowCount());
            }
        }
        double deletedFraction = Math.min(1, (double) deleteCount / Math.max(1, rowCount));
        return Math.round(outputBytes * (1 - deletedFraction));
    }
}
