package io.tidemark.index.segment;

import io.tidemark.api.cluster.SegmentCollections;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.io.NativeIntArray;
import io.tidemark.index.io.NativeLongList;
import io.tidemark.index.io.ScratchArena;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.spi.Rows;
import io.tidemark.index.stored.Compression;
import io.tidemark.index.work.TaskRunner;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.IOUtils;

/** Writes the files of one segment. Closing it before {@link #keepFiles()} deletes them. */
final class SegmentBuilder implements AutoCloseable {
    private static final int COLLECTION_SAMPLE_COUNT = 16;

    private final Path directory;
    private final String name;
    private final List<? extends RowSource> inputs;
    private final List<IndexComponent<?>> components;
    private final boolean isRun;
    private final IndexOutput rowsOutput;
    private final ScratchArena arena;
    private final TaskRunner runner;
    private final RowsFileWriter rowsWriter;
    private boolean areFilesKept;

    SegmentBuilder(
            Path directory,
            String name,
            List<? extends RowSource> inputs,
            List<IndexComponent<?>> components,
            boolean isRun,
            TaskRunner runner)
            throws IOException {
        this.isRun = isRun;
        this.directory = directory;
        this.name = name;
        this.inputs = inputs;
        this.components = components;
        rowsOutput = SegmentFiles.createFile(directory, name, SegmentFiles.ROWS_EXTENSION, RowsSection.FORMAT_VERSION);
        this.runner = runner;
        arena = ScratchArena.createArena(runner.getThreadCount());
        rowsWriter = new RowsFileWriter(inputs, rowsOutput, arena);
    }

    RowsFileWriter getRowsWriter() {
        return rowsWriter;
    }

    SegmentInfo finishSegment(long afterTs, long throughTs, long expiresTs, long gcHorizonTs) throws IOException {
        try {
            SegmentInfo info = writeFiles(afterTs, throughTs, expiresTs, gcHorizonTs);
            arena.verifyFiles();
            return info;
        } catch (UncheckedIOException failure) {
            throw failure.getCause();
        }
    }

    private SegmentInfo writeFiles(long afterTs, long throughTs, long expiresTs, long gcHorizonTs) throws IOException {
        rowsWriter.finishFile(isRun ? Compression.NONE : Compression.ATTRIBUTES);
        SegmentInfo.Builder info = SegmentInfo.newBuilder()
                .setName(name)
                .setAfterTs(afterTs)
                .setThroughTs(throughTs)
                .setExpiresTs(expiresTs)
                .setMinEndTs(rowsWriter.getMinEndTs())
                .setGcHorizonTs(gcHorizonTs)
                .setRowCount(rowsWriter.getRowCount())
                .setKeyCount(rowsWriter.getKeyCount())
                .setIsUnversioned(!rowsWriter.hasClientVersions())
                .addFiles(SegmentFiles.finishFile(rowsOutput, SegmentFiles.ROWS_EXTENSION, RowsSection.FORMAT_VERSION));
        rowsOutput.close();
        NativeLongList collectionIds = rowsWriter.getCollectionIds();
        SegmentCollections.setIds(
                info,
                IntStream.range(0, collectionIds.size())
                        .mapToLong(collectionIds::get)
                        .toArray());
        if (info.getRowCount() > 0) {
            Rows rows = new SegmentRows(SegmentFiles.mapRowsBody(directory, info.build(), arena), 0, arena);
            for (int sample = 0; sample < COLLECTION_SAMPLE_COUNT; sample++) {
                long row = (2L * sample + 1) * rows.getRowCount() / (2 * COLLECTION_SAMPLE_COUNT);
                info.addSampledCollectionIds(rows.getCollectionId((int) row));
            }
            info.addAllFiles(writeComponents(rows));
        }
        return info.build();
    }

    private List<SegmentFile> writeComponents(Rows rows) {
        SegmentFile[] files = new SegmentFile[components.size()];
        runner.runTasks(files.length, index -> {
            try {
                files[index] = writeComponent(components.get(index), rows);
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        });
        return List.of(files);
    }

    private <I> SegmentFile writeComponent(IndexComponent<I> component, Rows rows) throws IOException {
        List<IndexComponent.Input<I>> componentInputs = new ArrayList<>();
        for (int input = 0; input < inputs.size(); input++) {
            NativeIntArray rowMap = rowsWriter.getRowMap(input);
            if (rowMap.size() > 0) {
                componentInputs.add(new IndexComponent.Input<>(inputs.get(input).getIndex(component), rowMap));
            }
        }
        String extension = component.getFileExtension();
        try (IndexOutput output = SegmentFiles.createFile(directory, name, extension, component.getFormatVersion())) {
            if (isRun) {
                component.writeRun(rows, componentInputs, output);
            } else {
                component.writeSegment(rows, componentInputs, output, runner);
            }
            return SegmentFiles.finishFile(output, extension, component.getFormatVersion());
        }
    }

    void keepFiles() {
        areFilesKept = true;
    }

    @Override
    public void close() {
        if (areFilesKept) {
            arena.close();
        } else {
            IOUtils.closeWhileHandlingException(arena::close, rowsOutput);
            IOUtils.deleteFilesIgnoringExceptions(getPath(SegmentFiles.ROWS_EXTENSION));
            components.forEach(
                    component -> IOUtils.deleteFilesIgnoringExceptions(getPath(component.getFileExtension())));
        }
    }

    private Path getPath(String extension) {
        return directory.resolve(SegmentFiles.getFileName(name, extension));
    }
}
