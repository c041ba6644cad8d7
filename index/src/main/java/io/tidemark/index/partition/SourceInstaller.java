package io.tidemark.index.partition;

import com.google.common.collect.Iterables;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.HeadSource;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.RowSource;
import io.tidemark.index.segment.Segment;
import io.tidemark.index.segment.SegmentFiles;
import io.tidemark.index.segment.VerifiedFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Opens segments and runs and swaps them into the source list. Its monitor serializes those changes, so the end
 * timestamps of a new segment are resolved against the other segments without the writer lock; only the heads need it.
 */
final class SourceInstaller {
    private final Path segmentDirectory;
    private final Path runDirectory;
    private final PartitionOptions options;
    private final PartitionState state;
    private final RunListener runListener;

    SourceInstaller(
            Path segmentDirectory,
            Path runDirectory,
            PartitionOptions options,
            PartitionState state,
            RunListener runListener) {
        this.runListener = runListener;
        this.segmentDirectory = segmentDirectory;
        this.runDirectory = runDirectory;
        this.options = options;
        this.state = state;
    }

    /** Verifies the files of the manifest's segments that are not open yet. */
    void verifyManifest(PartitionManifest manifest, VerifiedFiles verifiedFiles) throws IOException {
        Map<String, Segment> openSegments = indexByName(state.peekSources().segments);
        for (SegmentInfo info : manifest.getSegmentsList()) {
            if (!openSegments.containsKey(info.getName())) {
                verifiedFiles.verifySegment(segmentDirectory, info, options.components());
            }
        }
    }

    /**
     * Requires verified segment files. As {@link #replaceRuns}, it replaces {@code straddlingHeads}, which are those with
     * operations on both sides of the manifest's {@code flushed_ts}.
     */
    void installManifest(
            PartitionManifest manifest,
            List<HeadSource> straddlingHeads,
            List<SegmentInfo> outputs,
            VerifiedFiles verifiedFiles)
            throws IOException {
        replaceInputs(straddlingHeads, outputs, manifest, verifiedFiles);
    }

    /** Moves {@code runs} here from {@code directory} under new names, and opens them as the only sources. */
    synchronized void restoreRuns(Path directory, List<SegmentInfo> runs, long flushedTs) throws IOException {
        Files.createDirectories(runDirectory);
        List<SegmentInfo> movedRuns = new ArrayList<>();
        try (SourceList current = state.acquireSources();
                VerifiedFiles verifiedFiles = new VerifiedFiles()) {
            for (SegmentInfo run : runs) {
                SegmentFiles.verifyFiles(directory, run, options.components());
                movedRuns.add(run.toBuilder()
                        .setName(PartitionState.createSourceName())
                        .build());
                for (SegmentFile file : run.getFilesList()) {
                    Files.move(
                            directory.resolve(SegmentFiles.getFileName(run, file)),
                            runDirectory.resolve(SegmentFiles.getFileName(movedRuns.getLast(), file)));
                }
            }
            replaceSources(current, verifiedFiles, flushedTs, List.of(), movedRuns, Set.of(), null);
        } finally {
            deleteUnusedRuns(movedRuns);
        }
    }

    /** Replaces the heads or runs {@code inputs} with the runs written from them, and takes over their files. */
    void replaceRuns(List<? extends RowSource> inputs, List<SegmentInfo> outputs) throws IOException {
        try (VerifiedFiles verifiedFiles = new VerifiedFiles()) {
            replaceInputs(inputs, outputs, null, verifiedFiles);
        }
    }

    /** Verifies the files of runs that are not open yet. */
    void verifyRuns(List<SegmentInfo> runs, VerifiedFiles verifiedFiles) throws IOException {
        for (SegmentInfo run : runs) {
            verifiedFiles.verifySegment(runDirectory, run, options.components());
        }
    }

    /**
     * Replaces the backlog's first file with the verified {@code outputs}, which follow all other runs. It does nothing if
     * a manifest has reached {@code firstTs}, because that has ended rows while the outputs were resolved against them.
     */
    synchronized void appendBacklogRuns(
            CollectionBacklog backlog, long firstTs, List<SegmentInfo> outputs, VerifiedFiles verifiedFiles)
            throws IOException {
        try (SourceList current = state.acquireSources()) {
            if (current.flushedTs >= firstTs) {
                return;
            }
            List<SegmentInfo> runs = new ArrayList<>(listInfos(current.runs));
            long newestTs = runs.isEmpty() ? 0 : runs.getLast().getThroughTs();
            for (SegmentInfo output : outputs) {
                runs.add(output.toBuilder()
                        .setThroughTs(Math.max(newestTs, output.getThroughTs()))
                        .build());
            }
            replaceSources(
                    current, verifiedFiles, current.flushedTs, listInfos(current.segments), runs, Set.of(), backlog);
        }
    }

    /** @param manifest null to keep the installed one */
    private void replaceInputs(
            List<? extends RowSource> inputs,
            List<SegmentInfo> outputs,
            @Nullable PartitionManifest manifest,
            VerifiedFiles verifiedFiles)
            throws IOException {
        Set<String> inputNames = inputs.stream().map(RowSource::getName).collect(Collectors.toSet());
        try {
            verifyRuns(outputs, verifiedFiles);
            synchronized (this) {
                try (SourceList current = state.acquireSources()) {
                    List<SegmentInfo> runs = new ArrayList<>(listInfos(current.runs));
                    // The position decides among runs with the same through_ts.
                    int firstInput = Iterables.indexOf(runs, run -> inputNames.contains(run.getName()));
                    runs.addAll(firstInput < 0 ? runs.size() : firstInput, outputs);
                    runs.removeIf(run -> inputNames.contains(run.getName()));
                    if (manifest == null) {
                        replaceSources(
                                current,
                                verifiedFiles,
                                current.flushedTs,
                                listInfos(current.segments),
                                runs,
                                inputNames,
                                null);
                    } else {
                        replaceSources(
                                current,
                                verifiedFiles,
                                manifest.getFlushedTs(),
                                manifest.getSegmentsList(),
                                runs,
                                inputNames,
                                null);
                    }
                }
            }
        } finally {
            deleteUnusedRuns(outputs);
        }
    }

    private void replaceSources(
            SourceList current,
            VerifiedFiles verifiedFiles,
            long flushedTs,
            List<SegmentInfo> segmentInfos,
            List<SegmentInfo> runInfos,
            Set<String> removedNames,
            @Nullable CollectionBacklog backlog)
            throws IOException {
        long gcHorizonTs = options.retention().get().gcHorizonTs();
        Map<String, Segment> openRuns = indexByName(current.runs);
        Map<String, Segment> openSegments = indexByName(current.segments);
        List<Segment> opened = new ArrayList<>();
        List<Segment> runs = new ArrayList<>();
        List<Segment> segments = new ArrayList<>();
        try {
            for (SegmentInfo info : sortNewestFirst(runInfos)) {
                if (info.getThroughTs() <= flushedTs || MergePolicy.isExpired(info, gcHorizonTs)) {
                    continue;
                }
                // The manifest has the older rows of a run that straddles flushedTs, so a new view hides them.
                long hiddenThroughTs = info.getAfterTs() < flushedTs ? flushedTs : 0;
                Segment run = openRuns.get(info.getName());
                if (run == null || run.getHiddenThroughTs() != hiddenThroughTs) {
                    run = Segment.mapSegment(
                            runDirectory, info, options.components(), verifiedFiles, hiddenThroughTs, runs);
                    opened.add(run);
                }
                runs.addFirst(run);
            }
            for (SegmentInfo info : sortNewestFirst(segmentInfos)) {
                Segment segment = openSegments.get(info.getName());
                if (segment == null) {
                    List<Segment> newerSources =
                            Stream.concat(segments.stream(), runs.stream()).toList();
                    segment = Segment.mapSegment(
                            segmentDirectory, info, options.components(), verifiedFiles, 0, newerSources);
                    opened.add(segment);
                }
                segments.addFirst(segment);
            }
            state.publishSources(flushedTs, segments, runs, opened, removedNames, backlog);
        } finally {
            opened.forEach(Segment::close);
        }
        List<SegmentInfo> previousRuns = listInfos(current.runs);
        try {
            List<SegmentInfo> publishedRuns = listInfos(runs);
            if (!publishedRuns.equals(previousRuns)) {
                runListener.recordRuns(flushedTs, listRestorableRuns(publishedRuns));
            }
        } finally {
            deleteUnusedRuns(previousRuns);
        }
    }

    /** Returns the longest prefix of {@code runs} that has every operation through its end. */
    private List<SegmentInfo> listRestorableRuns(List<SegmentInfo> runs) {
        long completeTs = state.getInstalledTs();
        int count = runs.size();
        while (count > 0 && runs.get(count - 1).getThroughTs() > completeTs) {
            completeTs = Math.min(completeTs, runs.get(--count).getAfterTs());
        }
        return runs.subList(0, count);
    }

    void deleteUnusedRuns(List<SegmentInfo> candidates) throws IOException {
        Map<String, Segment> usedRuns = indexByName(state.peekSources().runs);
        for (SegmentInfo info : candidates) {
            if (!usedRuns.containsKey(info.getName())) {
                SegmentFiles.deleteFiles(runDirectory, info);
            }
        }
    }

    Map<Path, SegmentFile> listFiles() {
        SourceList sources = state.peekSources();
        Map<Path, SegmentFile> files = new LinkedHashMap<>();
        addFiles(segmentDirectory, sources.segments, files);
        addFiles(runDirectory, sources.runs, files);
        return files;
    }

    private void addFiles(Path directory, List<Segment> segments, Map<Path, SegmentFile> files) {
        for (SegmentInfo info : listInfos(segments)) {
            for (SegmentFile file : SegmentFiles.listRequiredFiles(info, options.components())) {
                files.put(directory.resolve(SegmentFiles.getFileName(info, file)), file);
            }
        }
    }

    synchronized void closeKeepingRuns() {
        state.close();
    }

    /** Closes the partition and deletes its runs. */
    synchronized void closeSources() throws IOException {
        List<SegmentInfo> runs = listInfos(state.peekSources().runs);
        state.close();
        deleteUnusedRuns(runs);
    }

    static List<SegmentInfo> listInfos(List<Segment> segments) {
        return segments.stream().map(Segment::getInfo).toList();
    }

    static Map<String, Segment> indexByName(List<Segment> segments) {
        return segments.stream().collect(Collectors.toMap(Segment::getName, Function.identity()));
    }

    private static List<SegmentInfo> sortNewestFirst(List<SegmentInfo> infos) {
        return infos.stream()
                .sorted(Comparator.comparingLong(SegmentInfo::getThroughTs))
                .toList()
                .reversed();
    }
}
