package io.tidemark.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The content of {@code api-keys}: one key a line, and comments that start with {@code #}.
 *
 * @param errors one message for each line that is not a key
 */
public record ApiKeyFile(List<ApiKey> keys, List<String> errors) {
    private static final String HEADER = "# NAME ACCESS COLLECTIONS SHA-256; change it with `tidemark credentials`.\n";

    public static ApiKeyFile readFile(Path path) throws IOException {
        List<ApiKey> keys = new ArrayList<>();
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
                errors.add(path + ":" + (index + 1) + ": " + e.getMessage());
            }
        }
        return new ApiKeyFile(List.copyOf(keys), List.copyOf(errors));
    }

    static void writeFile(Path path, List<ApiKey> keys) throws IOException {
        PrivateFiles.writeFile(
                path, keys.stream().map(key -> key.formatLine() + "\n").collect(Collectors.joining("", HEADER, "")));
    }

    /** Returns the keys, or fails if a line is invalid. */
    public List<ApiKey> requireValidKeys() throws IOException {
        if (!errors.isEmpty()) {
            throw new IOException(errors.getFirst());
        }
        return keys;
    }
}
