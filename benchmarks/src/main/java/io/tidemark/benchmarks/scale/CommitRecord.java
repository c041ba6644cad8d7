package io.tidemark.benchmarks.scale;

import com.google.common.primitives.ImmutableLongArray;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.tidemark.benchmarks.workload.Shard;
import io.tidemark.benchmarks.workload.StreamedWorkload;
import io.tidemark.client.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The outcome of each write of one client's replay, in about 2 bytes. The writes themselves are generated again from {@code replay}.
 *
 * @param commitTimestamps in the order of generation
 */
record CommitRecord(Replay replay, ImmutableLongArray commitTimestamps) {
    static final long NOT_COMMITTED = 0;
    static final String FILE_SUFFIX = ".commits";

    private static final int FORMAT_VERSION = 1;

    record Replay(StreamedWorkload.Corpus corpus, Shard shard, long startTime) {
        StreamedWorkload createWorkload() {
            return new StreamedWorkload(corpus, shard, startTime);
        }
    }

    void writeFile(Path directory) throws IOException {
        try (OutputStream file = Files.newOutputStream(
                directory.resolve(replay.startTime() + "-" + replay.shard().index() + FILE_SUFFIX))) {
            CodedOutputStream output = CodedOutputStream.newInstance(file);
            output.writeInt32NoTag(FORMAT_VERSION);
            output.writeStringNoTag(Json.MAPPER.writeValueAsString(replay));
            output.writeInt32NoTag(commitTimestamps.length());
            for (int i = 0; i < commitTimestamps.length(); i++) {
                output.writeSInt64NoTag(commitTimestamps.get(i) - (i == 0 ? 0 : commitTimestamps.get(i - 1)));
            }
            output.flush();
        }
    }

    static CommitRecord readFile(Path file) throws IOException {
        CodedInputStream input = CodedInputStream.newInstance(Files.readAllBytes(file));
        if (input.readInt32() != FORMAT_VERSION) {
            throw new IOException(file + " is not a commit record of format " + FORMAT_VERSION);
        }
        Replay replay = Json.MAPPER.readValue(input.readString(), Replay.class);
        ImmutableLongArray.Builder timestamps = ImmutableLongArray.builder();
        long timestamp = 0;
        for (int remaining = input.readInt32(); remaining > 0; remaining--) {
            timestamp += input.readSInt64();
            timestamps.add(timestamp);
        }
        return new CommitRecord(replay, timestamps.build());
    }
}
