package io.tidemark.testsupport;

import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/** The MinIO executable that {@code TIDEMARK_MINIO} names, on a loopback port and with one empty bucket. */
public final class MinioServer implements AutoCloseable {
    public static final String BUCKET = "test";

    private static final String ACCESS_KEY = "tidemark";
    private static final String SECRET_KEY = "test-secret";

    private final String address = "127.0.0.1:" + ReservedPorts.reservePort();
    private final Path bucketDirectory;
    private final Process process;

    private MinioServer(String executable, Path directory) throws IOException {
        Path dataDirectory = directory.resolve("minio");
        bucketDirectory = Files.createDirectories(dataDirectory.resolve(BUCKET));
        ProcessBuilder builder = new ProcessBuilder(
                        executable, "server", dataDirectory.toString(), "--address", address)
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("minio.log").toFile());
        builder.environment().putAll(Map.of("MINIO_ROOT_USER", ACCESS_KEY, "MINIO_ROOT_PASSWORD", SECRET_KEY));
        builder.environment()
                .putAll(Map.of("MINIO_UPDATE", "off", "MINIO_BROWSER", "off", "MINIO_CALLHOME_ENABLE", "off"));
        process = builder.start();
    }

    /** Skips the calling test if the variable is not set. */
    public static MinioServer startServer(Path directory) throws IOException {
        String executable = System.getenv().getOrDefault("TIDEMARK_MINIO", "");
        assumeTrue(!executable.isEmpty(), "TIDEMARK_MINIO is not set");
        MinioServer server = new MinioServer(executable, directory);
        try {
            await().atMost(Duration.ofMinutes(1))
                    .ignoreExceptionsInstanceOf(IOException.class)
                    .untilAsserted(() -> URI.create("http://" + server.address + "/minio/health/cluster")
                            .toURL()
                            .openStream()
                            .close());
            return server;
        } catch (RuntimeException failure) {
            server.close();
            throw failure;
        }
    }

    public String getAddress() {
        return address;
    }

    /** Has a subdirectory for each object. */
    public Path getBucketDirectory() {
        return bucketDirectory;
    }

    /** Returns all variables that an S3 client needs. */
    public Map<String, String> getEnvironment() {
        return Map.ofEntries(
                Map.entry("AWS_ACCESS_KEY_ID", ACCESS_KEY),
                Map.entry("AWS_SECRET_ACCESS_KEY", SECRET_KEY),
                Map.entry("AWS_REGION", "us-east-1"),
                Map.entry("AWS_ENDPOINT_URL", "http://" + address));
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
