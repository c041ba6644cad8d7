package io.tidemark.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The content of {@code api-keys}: one key a line, and comments that start with {@code #}.
 *
 * @param invalidLines the lines that are not keys. They grant nothing, and are kept so that the operator can repair them.
 * @param errors one message for each invalid line
 */
public record ApiKeyFile(List<ApiKey> keys, List<String> invalidLines, List<String> errors) {
    public static final ApiKeyFile EMPTY = new ApiKeyFile(List.of(), List.of(), List.of());

    private static final String HEADER = "# NAME ACCESS COLLECTIONS SHA-256; change it with `tidemark credentials`.\n";

    public static ApiKeyFile readFile(Path path) throws IOException {
        List<ApiKey> keys = new ArrayList<>();
        List<String> invalidLines = new ArrayList<>();
        List<String> errors = new ArrayList<>();
        // Valid lines are ASCII. This character set lets a damaged byte fail only its own line.
        List<String> lines = Files.readAllLines(path, ISO_8859_1);
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index).strip();
            try {
                if (!line.isEmpty() && !line.startsWith("#")) {
                    keys.add(ApiKey.parseLine(line));
                }
            } catch (IllegalArgumentException e) {
                invalidLines.add(CharMatcher.ascii().negate().replaceFrom(line, '?'));
                errors.add(path + ":" + (index + 1) + ": " + e.getMessage());
            }
        }
        return new ApiKeyFile(List.copyOf(keys), List.copyOf(invalidLines), List.copyOf(errors));
    }

    static void writeFile(Path path, List<ApiKey> keys, List<String> invalidLines) throws IOException {
        PrivateFiles.writeFile(
                path,
                Stream.concat(keys.stream().map(ApiKey::formatLine), invalidLines.stream())
                        .map(line -> line + "\n")
                        .collect(Collectors.joining("", HEADER, "")));
    }
}
