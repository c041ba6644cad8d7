package io.tidemark.index.partition;

import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Operation;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.lucene.util.IOUtils;

/**
 * Whole write requests of one collection in a temporary file, so that they take no heap while they wait. Only the process
 * that wrote it reads it. Not thread-safe.
 */
final class MutationFile {
    private static final int MAX_SIZE_BYTES = 4 << 20;
    private static final int MAX_MUTATION_COUNT = 8192;
    private static final int BUFFER_BYTES = 64 << 10;

    private final Path path;
    private final long collectionId;
    private final long firstTs;
    private final CRC32C checksum = new CRC32C();
    private int sizeBytes;
    private int mutationCount;
    private boolean isFrozen;

    MutationFile(Path path, List<Mutation> firstRequest) throws IOException {
        this.path = path;
        collectionId = firstRequest.getFirst().collectionId();
        firstTs = firstRequest.getFirst().commitTs();
        try {
            appendRequest(firstRequest);
        } catch (IOException failure) {
            deleteFile();
            throw failure;
        }
    }

    /** After an exception, the call can be repeated. */
    void appendRequest(List<Mutation> request) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(sizeBytes);
            writeRequest(request, new FileOutputStream(file.getFD()));
        }
        // A second pass, because a failed write must not change the checksum.
        sizeBytes += writeRequest(request, new CheckedOutputStream(OutputStream.nullOutputStream(), checksum));
        mutationCount += request.size();
        isFrozen = sizeBytes >= MAX_SIZE_BYTES || mutationCount >= MAX_MUTATION_COUNT;
    }

    /** Returns the number of bytes. It streams them, because every collection waits for this thread. */
    private static int writeRequest(List<Mutation> request, OutputStream destination) throws IOException {
        try (DataOutputStream output = new DataOutputStream(new BufferedOutputStream(destination, BUFFER_BYTES))) {
            for (Mutation mutation : request) {
                output.writeLong(mutation.commitTs());
                output.writeInt(mutation.operation().getSerializedSize());
                mutation.operation().writeTo(output);
            }
            return output.size();
        }
    }

    /** Returns the mutations above {@code afterTs}. Throws {@link IllegalStateException} if the file is damaged. */
    List<Mutation> readMutations(long afterTs) throws IOException {
        byte[] content = Files.exists(path) ? Files.readAllBytes(path) : new byte[0];
        CRC32C actual = new CRC32C();
        actual.update(content, 0, Math.min(sizeBytes, content.length));
        if (content.length < sizeBytes || actual.getValue() != checksum.getValue()) {
            throw new IllegalStateException("The temporary file " + path + " is missing or damaged");
        }
        List<Mutation> mutations = new ArrayList<>(mutationCount);
        for (ByteBuffer bytes = ByteBuffer.wrap(content, 0, sizeBytes); bytes.hasRemaining(); ) {
            long commitTs = bytes.getLong();
            int length = bytes.getInt();
            if (commitTs > afterTs) {
                mutations.add(new Mutation(
                        commitTs, collectionId, Operation.parser().parseFrom(content, bytes.position(), length)));
            }
            bytes.position(bytes.position() + length);
        }
        return mutations;
    }

    long getFirstTs() {
        return firstTs;
    }

    int getMutationCount() {
        return mutationCount;
    }

    /** Returns true if no request may be appended. */
    boolean isFrozen() {
        return isFrozen;
    }

    void freezeFile() {
        isFrozen = true;
    }

    void deleteFile() {
        IOUtils.deleteFilesIgnoringExceptions(path);
    }
}
