package io.tidemark.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.tidemark.api.cluster.ClusterId;
import io.tidemark.platform.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file {@code cluster-id}, which names the owner of a directory. One line: format version, cluster id, CRC-32C. */
public final class ClusterIdFile {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterIdFile.class);
    private static final String FILE_NAME = "cluster-id";
    private static final String FORMAT_VERSION = "1";
    private static final Pattern CONTENT = Pattern.compile("(([0-9]+) (.*)) ([0-9a-f]{8})\n");

    private ClusterIdFile() {}

    /** Returns null if the file is absent or damaged. */
    public static @Nullable ClusterId readId(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        if (Files.notExists(file)) {
            return null;
        }
        Matcher matcher = CONTENT.matcher(new String(Files.readAllBytes(file), UTF_8));
        if (!matcher.matches() || !computeChecksum(matcher.group(1)).equals(matcher.group(4))) {
            LOG.warn("Ignoring {}, which is damaged", file);
            return null;
        }
        if (!matcher.group(2).equals(FORMAT_VERSION)) {
            throw new IOException(file + " has format version " + matcher.group(2) + "; expected " + FORMAT_VERSION);
        }
        return new ClusterId(matcher.group(3));
    }

    /** Durably writes the file, unless it already has {@code clusterId}. */
    public static synchronized void writeId(Path directory, ClusterId clusterId) throws IOException {
        if (clusterId.equals(readId(directory))) {
            return;
        }
        String fields = FORMAT_VERSION + " " + clusterId;
        Path file = directory.resolve(FILE_NAME);
        try {
            DurableFiles.replaceContent(file, (fields + " " + computeChecksum(fields) + "\n").getBytes(UTF_8));
        } catch (IOException e) {
            throw new IOException("Cannot write " + file + ", which binds the directory to its cluster: " + e, e);
        }
    }

    private static String computeChecksum(String fields) {
        return Hashing.crc32c().hashString(fields, UTF_8).toString();
    }
}
