package io.tidemark.cli.bulk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** The exchange of a load with one worker, whose chunks stay on its disk. */
final class LocalChunkExchange implements ChunkExchange {
    private final List<ChunkFile> files;

    LocalChunkExchange(Path directory, int partitionCount) {
        files = IntStream.range(0, partitionCount)
                .mapToObj(index -> new ChunkFile(directory.resolve("chunks-" + index)))
                .toList();
    }

    @Override
    public void writeChunks(int inputIndex, ShuffleBuffer rows) throws IOException {
        rows.drainChunks(
                (partitionIndex, chunk, content) -> files.get(partitionIndex).appendChunk(chunk, content));
    }

    @Override
    public ChunkFile fetchChunks(int partitionIndex, List<Long> inputWorkerIds) {
        return files.get(partitionIndex);
    }
}
