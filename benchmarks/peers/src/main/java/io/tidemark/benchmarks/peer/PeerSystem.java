package io.tidemark.benchmarks.peer;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.tidemark.benchmarks.goodput.CpuMonitor;
import io.tidemark.benchmarks.goodput.ReferenceMirror;
import io.tidemark.benchmarks.goodput.TimeSeries;
import io.tidemark.benchmarks.goodput.TrialRunner;
import io.tidemark.benchmarks.peer.PeerDatabase.Change;
import io.tidemark.benchmarks.replay.BoundedExecutor;
import io.tidemark.benchmarks.replay.Replayer;
import io.tidemark.benchmarks.replay.RevisingSource;
import io.tidemark.benchmarks.workload.NdjsonReader;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.client.Json;
import io.tidemark.client.WriteRequest;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Gatherers;
import org.apache.lucene.util.IOUtils;

/** A peer that holds the workload's documents. Its freshly built index and its calibration are kept for later runs. */
final class PeerSystem implements MeasuredSystem {
    /** The timestamp of every loaded document. */
    static final long LOAD_TS = 0;

    private static final int LOAD_BATCH_SIZE = 2000;
    private static final int MAX_LOAD_PARALLELISM = 16;
    /** A peer's recall is pooled over all trials, so each needs few samples. */
    private static final int MAX_SAMPLES_PER_CLASS = 20;

    private final PeerDatabase database;
    private final ServerProcesses processes;
    private final Workload workload;
    private final PrintWriter output;
    private final Path cacheDirectory;
    private final ReferenceMirror mirror = ReferenceMirror.createForPeer();
    private final PeerEngine engine;
    private final TrialRunner runner;

    /** Takes ownership of {@code database}, and loads it. */
    PeerSystem(
            PeerDatabase database,
            ServerProcesses processes,
            PeerSettings settings,
            Workload workload,
            Path directory,
            int samplesPerClass,
            PrintWriter output)
            throws IOException {
        this.database = database;
        this.processes = processes;
        this.workload = workload;
        this.output = output;
        cacheDirectory = directory.resolve(settings.formatIndexName() + "-" + hashFile(workload.getLoadFile()));
        DocumentNumbers numbers = new DocumentNumbers();
        loadDocuments(numbers);
        database.startCopies(cacheDirectory.resolve("image"));
        Path descriptorFile = directory.resolve("processes.json");
        processes.writeDescriptor(descriptorFile, "peer");
        Duration batchDelay = Duration.ofMillis(settings.getInteger("batch_delay_ms"));
        engine = new PeerEngine(
                database, numbers, batchDelay, workload.readCollections().size() > 1);
        runner = new TrialRunner(
                engine,
                new Replayer(engine, new RevisingSource(workload)),
                database::getStatus,
                mirror,
                new CpuMonitor(descriptorFile),
                new TimeSeries(Writer.nullWriter()),
                Math.min(MAX_SAMPLES_PER_CLASS, samplesPerClass));
    }

    private static String hashFile(Path file) throws IOException {
        return MoreFiles.asByteSource(file).hash(Hashing.crc32c()).toString();
    }

    private void loadDocuments(DocumentNumbers numbers) throws IOException {
        List<Change> changes = new ArrayList<>();
        NdjsonReader.forEachRecord(
                workload.getLoadFile(),
                Workload.LoadLine.class,
                line -> changes.add(new Change(
                        numbers.assignNumber(line.collection(), line.id()), line.collection(), line.toDocument())));
        database.inspectDocuments(changes.stream()
                .map(change -> Objects.requireNonNull(change.document()))
                .toList());
        Path completionFile = cacheDirectory.resolve("complete");
        if (!Files.exists(completionFile)) {
            IOUtils.rm(cacheDirectory);
            buildImage(changes);
            Files.createFile(completionFile);
        }
        changes.parallelStream()
                .forEach(change -> mirror.getCollection(change.collection())
                        .applyWrite(
                                LOAD_TS, WriteRequest.ofUpserts(List.of(Objects.requireNonNull(change.document())))));
    }

    private void buildImage(List<Change> changes) throws IOException {
        database.startLoad(cacheDirectory.resolve("image"));
        long startNanos = System.nanoTime();
        try (BoundedExecutor executor = new BoundedExecutor(MAX_LOAD_PARALLELISM)) {
            changes.stream()
                    .gather(Gatherers.windowFixed(LOAD_BATCH_SIZE))
                    .forEach(batch -> executor.submitTask(() -> database.writeChanges(batch)));
        }
        long loadedNanos = System.nanoTime();
        long cpuSeconds = listPids().stream()
                .flatMap(pid ->
                        ProcessHandle.of(pid).flatMap(process -> process.info().totalCpuDuration()).stream())
                .mapToLong(Duration::toSeconds)
                .sum();
        database.finishLoad();
        output.println(String.format(
                Locale.ROOT,
                "peer: loaded %d documents into one copy in %.0f s (%d CPU seconds), then optimized for %.0f s",
                changes.size(),
                (loadedNanos - startNanos) / 1e9,
                cpuSeconds,
                (System.nanoTime() - loadedNanos) / 1e9));
    }

    /** Must be called before the first write. */
    EffortTable calibrateEfforts() throws IOException {
        Path file = cacheDirectory.resolve("efforts-" + hashFile(workload.getQueriesFile()) + ".json");
        if (!Files.exists(file)) {
            EffortCalibrator calibrator = new EffortCalibrator(engine, database.getMaxEffort(), output);
            Json.MAPPER.writeValue(file, calibrator.calibrateEfforts(workload, mirror));
        }
        output.println("peer: efforts for the recall gate (0 is exact search): " + Files.readString(file));
        return Json.MAPPER.readValue(file, EffortTable.class);
    }

    void setEfforts(EffortTable efforts) {
        engine.setEfforts(efforts);
    }

    @Override
    public TrialRunner getTrialRunner() {
        return runner;
    }

    @Override
    public List<Long> listPids() {
        return processes.listPids();
    }

    @Override
    public void pauseServers() {
        processes.sendSignal("STOP");
    }

    @Override
    public void resumeServers() {
        processes.sendSignal("CONT");
    }

    @Override
    public void close() {
        runner.replayer().close();
        database.close();
    }
}
