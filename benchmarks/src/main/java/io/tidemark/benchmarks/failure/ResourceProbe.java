package io.tidemark.benchmarks.failure;

import io.tidemark.benchmarks.cluster.ManagedCluster;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** Measures the disk and heap use of a local cluster from outside its processes. */
final class ResourceProbe {
    static final double MEBIBYTE = 1 << 20;

    private static final Pattern HISTOGRAM_TOTAL = Pattern.compile("Total\\s+\\d+\\s+(\\d+)");

    private ResourceProbe() {}

    /** Files may be deleted during the scan, which {@link File}, unlike {@link Files#walk}, tolerates. */
    private static LongStream listFileSizes(File directory) {
        File[] children = directory.listFiles();
        return children == null
                ? LongStream.of(directory.length())
                : Arrays.stream(children).flatMapToLong(ResourceProbe::listFileSizes);
    }

    static long measureDirectoryBytes(File directory) {
        return listFileSizes(directory).sum();
    }

    static long measureLargestFileBytes(ManagedCluster cluster, String nodeName) {
        return listFileSizes(new File(cluster.getNode(nodeName).dataDirectory()))
                .reduce(0, Math::max);
    }

    static long measureObjectStoreBytes(ManagedCluster cluster) {
        return measureDirectoryBytes(cluster.getDirectory().resolve("objects").toFile());
    }

    static long measureDiskBytes(ManagedCluster cluster, String role) {
        return cluster.listNodeNames(role).stream()
                .mapToLong(name ->
                        measureDirectoryBytes(new File(cluster.getNode(name).dataDirectory())))
                .sum();
    }

    /** Returns the size of the delta runs of all readers. */
    static long measureRunBytes(ManagedCluster cluster) {
        return cluster.listNodes().stream()
                .map(node -> Path.of(node.dataDirectory(), node.roles().getFirst(), "runs"))
                .mapToLong(directory -> measureDirectoryBytes(directory.toFile()))
                .sum();
    }

    /** Returns the largest live heap among the readers. It forces a full collection, so call it outside a phase. */
    static double measureReaderHeapMebibytes(ManagedCluster cluster) {
        return cluster.listNodes().stream()
                        .filter(node -> node.roles().getFirst().endsWith("-reader"))
                        .mapToLong(node -> measureLiveHeapBytes(node.pid()))
                        .max()
                        .orElseThrow()
                / MEBIBYTE;
    }

    private static long measureLiveHeapBytes(long pid) {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        try {
            Process process = new ProcessBuilder(jcmd, Long.toString(pid), "GC.class_histogram")
                    .redirectErrorStream(true)
                    .start();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            Matcher total = HISTOGRAM_TOTAL.matcher(output);
            if (!total.find()) {
                throw new IllegalStateException("jcmd printed no histogram for pid " + pid + ": " + output);
            }
            return Long.parseLong(total.group(1));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
