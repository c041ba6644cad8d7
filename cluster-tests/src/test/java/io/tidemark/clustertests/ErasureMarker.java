package io.tidemark.clustertests;

import io.tidemark.client.DenseVector;
import io.tidemark.client.Document;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** A document whose text, token, attribute and vector can each be found in the bytes of a file. */
record ErasureMarker(String id) {
    static final int DIMENSION_COUNT = 4;
    private static final int TOKEN_LENGTH = 15;

    Document createDocument() {
        return new Document(id, "ticket " + getToken(), Map.of("email", getToken()))
                .withVector(DenseVector.of(createVector()));
    }

    private String getToken() {
        return new String(
                new Random(id.hashCode()).ints(TOKEN_LENGTH, 'a', 'z' + 1).toArray(), 0, TOKEN_LENGTH);
    }

    /** An LZ4 match of the surrounding bytes can extend into the token's ends. Its random middle remains a literal. */
    private String getLiteral() {
        return getToken().substring(3, TOKEN_LENGTH - 3);
    }

    private float[] createVector() {
        Random random = new Random(id.hashCode());
        return new float[] {random.nextFloat(), random.nextFloat(), random.nextFloat(), random.nextFloat()};
    }

    /** Returns the paths, relative to {@code root}, of the files that contain the token or the vector. */
    List<String> findFiles(Path root) throws IOException {
        ByteBuffer vector = ByteBuffer.allocate(DIMENSION_COUNT * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        vector.asFloatBuffer().put(createVector());
        return findFilesWithAny(root, List.of(getLiteral(), new String(vector.array(), StandardCharsets.ISO_8859_1)));
    }

    /** Ignores the vector, which is never compressed and shares a file with the text. */
    List<String> findFilesWithToken(Path root) throws IOException {
        return findFilesWithAny(root, List.of(getLiteral()));
    }

    private static List<String> findFilesWithAny(Path root, List<String> patterns) throws IOException {
        List<String> paths = new ArrayList<>();
        // Unlike Files.walk, this traversal tolerates directories and files that are deleted meanwhile.
        for (File file : com.google.common.io.Files.fileTraverser().breadthFirst(root.toFile())) {
            try {
                String content = file.isFile() ? Files.readString(file.toPath(), StandardCharsets.ISO_8859_1) : "";
                if (patterns.stream().anyMatch(content::contains)) {
                    paths.add(root.relativize(file.toPath()).toString());
                }
            } catch (NoSuchFileException _) {
                // It may have been renamed.
                return findFilesWithAny(root, patterns);
            }
        }
        return paths;
    }
}
