package io.tidemark.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import io.tidemark.server.NodeCommand;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Follows what a starting node appends to its log file, so that {@code cluster up} can say why it waits or fails. */
final class StartupLog {
    private static final Pattern PROBLEM =
            Pattern.compile("^error: |\\b(WARN|ERROR)\\b|^(Caused by: )?[\\w.$]+(Exception|Error): ");
    /** A node retries such a file without end, as a rolling upgrade needs. */
    private static final Pattern UNREADABLE_FORMAT = Pattern.compile("has format.version [0-9]+");

    private static final int LAST_LINE_COUNT = 3;

    private final Path path;
    private final Deque<String> lastLines = new ArrayDeque<>();
    private long offset;
    private boolean isRunning;
    private @Nullable String latestProblem;
    private @Nullable String formatProblem;

    /** Skips the lines of earlier runs. */
    StartupLog(Path path) throws IOException {
        this.path = path;
        this.offset = Files.exists(path) ? Files.size(path) : 0;
    }

    Path getPath() {
        return path;
    }

    void readNewLines() throws IOException {
        try (InputStream input = Files.newInputStream(path)) {
            input.skipNBytes(offset);
            byte[] bytes = input.readAllBytes();
            int length = Bytes.lastIndexOf(bytes, (byte) '\n') + 1;
            offset += length;
            new String(bytes, 0, length, UTF_8).lines().forEach(this::recordLine);
        }
    }

    private void recordLine(String line) {
        isRunning |= line.contains(NodeCommand.RUNNING_MESSAGE);
        if (PROBLEM.matcher(line).find()) {
            latestProblem = line;
            if (UNREADABLE_FORMAT.matcher(line).find()) {
                formatProblem = line;
            }
        }
        boolean isStackFrame = line.startsWith("\t");
        if (!isStackFrame && !line.isBlank() && !line.contains(" INFO ") && !line.startsWith("WARNING: ")) {
            lastLines.addLast(line);
            if (lastLines.size() > LAST_LINE_COUNT) {
                lastLines.removeFirst();
            }
        }
    }

    /** Returns true once the node has started all its roles. */
    boolean isRunning() {
        return isRunning;
    }

    @Nullable
    String findFormatProblem() {
        return formatProblem;
    }

    /** Returns the latest warning or error since the previous call. */
    @Nullable
    String takeLatestProblem() {
        String problem = latestProblem;
        latestProblem = null;
        return problem;
    }

    /** Returns the lines that explain an exit, each after a line break. */
    String formatLastLines() {
        return lastLines.stream().map(line -> "\n  " + line).collect(Collectors.joining());
    }
}
