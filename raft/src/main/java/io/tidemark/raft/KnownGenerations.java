package io.tidemark.raft;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.google.protobuf.ByteString;
import io.tidemark.api.cluster.Memberships;
import io.tidemark.api.proto.GroupMembership;
import io.tidemark.platform.LockedDirectories;
import io.tidemark.raft.proto.RunGenerations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.io.CorruptedFileException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The highest generation of a {@link MemberRun} that a member knows for each address. A restarted member reads them from its own
 * disk and from every peer's status, so a superseded process stays fenced while one peer's disk has its successor's generation.
 *
 * <p>The file is padded and overwritten in place, which needs no free space. Thread-safe.
 */
final class KnownGenerations {
    private static final Logger LOG = LoggerFactory.getLogger(KnownGenerations.class);
    private static final String FILE_NAME = "generations";
    private static final int MIN_PAYLOAD_BYTES = 4_000;
    /** A disk that stalls counts as an old one, and keeps no other member from starting. */
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(2);

    private final Path directory;
    private final Path path;
    private final Map<String, Long> generationsByAddress = new ConcurrentHashMap<>();

    @GuardedBy("this")
    private Map<String, Long> writtenGenerations = Map.of();

    @GuardedBy("this")
    private CompletableFuture<Void> latestWrite = CompletableFuture.completedFuture(null);

    KnownGenerations(Path directory) {
        this.directory = directory;
        path = directory.resolve(FILE_NAME);
    }

    /** Returns 0 if no run of {@code address} is known. */
    long getGeneration(String address) {
        return generationsByAddress.getOrDefault(address, 0L);
    }

    Map<String, Long> listGenerations() {
        return Map.copyOf(generationsByAddress);
    }

    void recordGeneration(String address, long generation) {
        generationsByAddress.merge(address, generation, Math::max);
    }

    /** Adds the stored generations, but for those of removed members. A missing or corrupt file has none. */
    void loadFile(GroupMembership membership) throws IOException {
        try {
            RunGenerations.parseDelimitedFrom(ChecksummedFiles.readFile(path).newInput())
                    .getLatestMap()
                    .forEach((address, generation) -> {
                        if (!Memberships.isRemoved(membership, address)) {
                            recordGeneration(address, generation);
                        }
                    });
        } catch (NoSuchFileException | CorruptedFileException failure) {
            LOG.debug("No generations are stored: {}", failure.toString());
        }
    }

    void createFileIfMissing() throws IOException {
        if (Files.notExists(path)) {
            ChecksummedFiles.writeFile(
                    path, directory.resolve(FILE_NAME + ".tmp"), encodeGenerations(listGenerations()));
        }
    }

    /** Completes once the present generations are durable, their write has failed, or {@code WRITE_TIMEOUT} has passed. */
    synchronized CompletableFuture<Void> storeGenerations() {
        Map<String, Long> generations = listGenerations();
        if (!generations.equals(writtenGenerations)) {
            writtenGenerations = generations;
            latestWrite = latestWrite.thenRunAsync(() -> writeFile(generations), Thread::startVirtualThread);
        }
        return latestWrite.copy().completeOnTimeout(null, WRITE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    private void writeFile(Map<String, Long> generations) {
        try {
            LockedDirectories.checkLock(directory);
            try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
                ByteBuffer content = ByteBuffer.wrap(ChecksummedFiles.addHeader(encodeGenerations(generations)));
                while (content.hasRemaining()) {
                    channel.write(content);
                }
                channel.truncate(content.limit()).force(false);
            }
        } catch (IOException failure) {
            LOG.warn("Cannot write {}: {}", path, failure.toString());
            synchronized (this) {
                writtenGenerations = Map.of();
            }
        }
    }

    private static ByteString encodeGenerations(Map<String, Long> generations) throws IOException {
        ByteString.Output output = ByteString.newOutput();
        RunGenerations.newBuilder().putAllLatest(generations).build().writeDelimitedTo(output);
        output.write(new byte[Math.max(0, MIN_PAYLOAD_BYTES - output.size())]);
        return output.toByteString();
    }
}
