package io.tidemark.broker.http;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidemark.security.ApiKeyFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows the API key file. A read can block and cannot be interrupted, so each has a thread, and none delays the read of a
 * replacement. An unreadable file has no keys: the previous ones might include a revoked one. Thread-safe.
 */
final class KeyFilePoller {
    /** After this many polls without a result, the file counts as unreadable. */
    static final int MAX_UNFINISHED_POLL_COUNT = 150;

    private static final int MAX_THREAD_COUNT = 64;

    private record FileVersion(@Nullable Object fileKey, FileTime modificationTime) {}

    private final Path path;
    private final Consumer<ApiKeyFile> listener;
    private final AtomicLong readCount = new AtomicLong();
    private final Set<FileVersion> openVersions = ConcurrentHashMap.newKeySet();
    private final Executor executor = new ThreadPoolExecutor(
            0,
            MAX_THREAD_COUNT,
            10,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().name("key-file-reader-", 0).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());

    @GuardedBy("this")
    private ApiKeyFile appliedFile;

    @GuardedBy("this")
    private ApiKeyFile lastReadFile;

    @GuardedBy("this")
    private long lastReadNumber;

    @GuardedBy("this")
    private long unfinishedPollCount;

    /** Passes the file to {@code listener} now, and after each change. */
    KeyFilePoller(Path path, Consumer<ApiKeyFile> listener) throws IOException {
        this.path = path;
        this.listener = listener;
        appliedFile = ApiKeyFile.readFile(path);
        lastReadFile = appliedFile;
        listener.accept(appliedFile);
    }

    /** Does not block. Time is counted in polls, so a pause of the process refuses no key. */
    synchronized void pollFile() {
        if (++unfinishedPollCount == MAX_UNFINISHED_POLL_COUNT) {
            lastReadFile =
                    describeFailure("every read of " + path + " blocks; replace the file, or restart the broker");
            applyFile(lastReadFile);
        }
        executor.execute(this::readFile);
    }

    /** Does nothing while an earlier read of the same file has not returned. */
    void readFile() {
        long readNumber = readCount.incrementAndGet();
        try {
            BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
            FileVersion version = new FileVersion(attributes.fileKey(), attributes.lastModifiedTime());
            if (openVersions.add(version)) {
                try {
                    offerFile(readNumber, ApiKeyFile.readFile(path));
                } finally {
                    openVersions.remove(version);
                }
            }
        } catch (IOException e) {
            offerFile(readNumber, describeFailure(e.toString()));
        }
    }

    /** Applies what two consecutive reads have returned, so that a copy in progress refuses no valid key. */
    private synchronized void offerFile(long readNumber, ApiKeyFile file) {
        if (readNumber < lastReadNumber) {
            return;
        }
        if (file.equals(lastReadFile) && !file.equals(appliedFile)) {
            applyFile(file);
        }
        lastReadFile = file;
        lastReadNumber = readNumber;
        unfinishedPollCount = 0;
    }

    private synchronized void applyFile(ApiKeyFile file) {
        appliedFile = file;
        listener.accept(file);
    }

    private static ApiKeyFile describeFailure(String error) {
        return new ApiKeyFile(List.of(), List.of(), List.of(error));
    }
}
