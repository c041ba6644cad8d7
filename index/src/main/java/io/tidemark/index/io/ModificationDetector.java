package io.tidemark.index.io;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Tells from a file's modification time whether it was written during a read. Checksums miss a write that a second one reverts.
 * A new time alone is no damage, so later reads succeed. Thread-safe.
 */
final class ModificationDetector {
    /** Writes within one tick of the kernel's clock, at most 10 ms, leave the same modification time. */
    private static final long RESOLUTION_NANOS = Duration.ofMillis(20).toNanos();

    /** @param stableFromNanos from then on, any write changes the modification time of {@code attributes} */
    private record Observation(BasicFileAttributes attributes, long stableFromNanos) {}

    private final Path path;

    /** Null once {@link #path} no longer names the file. */
    private volatile @Nullable Observation observation;

    ModificationDetector(Path path) {
        this.path = path;
        BasicFileAttributes attributes = readAttributes(path);
        observation = attributes == null ? null : new Observation(attributes, System.nanoTime());
    }

    /** {@code startNanos} must be later than the construction. */
    boolean mayBeModifiedSince(long startNanos) {
        Observation known = observation;
        if (known == null) {
            return false;
        }
        BasicFileAttributes current = readAttributes(path);
        if (current == null
                || !Objects.equals(current.fileKey(), known.attributes().fileKey())) {
            observation = null;
            return false;
        }
        if (current.lastModifiedTime().equals(known.attributes().lastModifiedTime())) {
            return startNanos - known.stableFromNanos() < 0;
        }
        observation = new Observation(current, System.nanoTime() + RESOLUTION_NANOS);
        return true;
    }

    private static @Nullable BasicFileAttributes readAttributes(Path path) {
        try {
            return Files.readAttributes(path, BasicFileAttributes.class);
        } catch (IOException _) {
            return null;
        }
    }
}
