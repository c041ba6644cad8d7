package io.tidemark.benchmarks.faults;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Changes the data directory of a stopped node. */
final class DiskDamage {
    private DiskDamage() {}

    static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }

    /** Flips one random bit in each of half of the files. */
    static void corruptFiles(Path directory, RandomGenerator random) throws IOException {
        for (Path path : chooseFiles(directory, random)) {
            byte[] content = Files.readAllBytes(path);
            content[chooseOffset(content, random)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            Files.write(path, content);
        }
    }

    /** Cuts each of half of the files at a random offset. */
    static void truncateFiles(Path directory, RandomGenerator random) throws IOException {
        for (Path path : chooseFiles(directory, random)) {
            try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                file.setLength(chooseOffset(Files.readAllBytes(path), random));
            }
        }
    }

    private static List<Path> chooseFiles(Path directory, RandomGenerator random) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            List<Path> files = new ArrayList<>(paths.filter(
                            path -> Files.isRegularFile(path) && path.toFile().length() > 0)
                    .sorted()
                    .toList());
            Collections.shuffle(files, random);
            return files.subList(0, Math.ceilDiv(files.size(), 2));
        }
    }

    /** Avoids the zeros that Raft preallocates at the end of its open log file. */
    private static int chooseOffset(byte[] content, RandomGenerator random) {
        int length = content.length;
        while (length > 1 && content[length - 1] == 0) {
            length--;
        }
        return random.nextInt(length);
    }
}
