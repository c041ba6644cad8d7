package io.tidemark.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.testsupport.MinioServer;
import io.tidemark.testsupport.TcpProxy;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Runs against the MinIO executable that {@code TIDEMARK_MINIO} names. */
class S3ObjectStoreTest {
    @TempDir
    static Path directory;

    static MinioServer server;
    static Map<String, String> environment;
    static S3Connection connection;
    static S3Client client;

    @BeforeAll
    static void startServer() throws IOException {
        server = MinioServer.startServer(directory);
        environment = server.getEnvironment();
        connection = new S3Connection(environment, S3ObjectStore.IDLE_TIMEOUT);
        client = connection.getClient();
    }

    @AfterAll
    static void stopServer() {
        if (server != null) {
            connection.close();
            server.close();
        }
    }

    private static ObjectStore openStore(String location) {
        return new S3ObjectStore(URI.create(location), environment, S3ObjectStore.IDLE_TIMEOUT);
    }

    @Test
    void multipartUploadKeepsTheContent() throws IOException {
        byte[] content = new byte[(int) S3ObjectStore.PART_BYTES + 12_345];
        new Random(1).nextBytes(content);
        Path source = Files.write(directory.resolve("large"), content);
        Path target = Files.writeString(directory.resolve("large-copy"), "old");
        try (ObjectStore store = openStore("s3://test/multipart")) {
            List<Boolean> matches = new ArrayList<>();
            store.putVerifiedObjects(
                    Map.of("a1-0.text", source),
                    (_, stream) -> matches.add(Arrays.equals(stream.readAllBytes(), content)));
            // A second element would be a read back, after an ETag that is not derived from the parts.
            assertThat(matches).containsExactly(true);
            assertThat(store.readRange("a1-0.text", 7, 100)).isEqualTo(Arrays.copyOfRange(content, 7, 107));
            store.getObject("a1-0.text", target);
        }
        assertThat(Files.mismatch(source, target)).isEqualTo(-1);
        assertThat(client.listObjectsV2(request -> request.bucket("test").prefix("multipart/"))
                        .contents())
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, (int) S3ObjectStore.PART_BYTES + 12_345})
    void copiesOnTheServerWithoutATemporaryFile(int sizeBytes) throws IOException {
        byte[] content = new byte[sizeBytes];
        new Random(1).nextBytes(content);
        Path missingDirectory = directory.resolve("missing");
        try (ObjectStore source = openStore("s3://test/source");
                ObjectStore target = openStore("s3://test/target")) {
            source.putObjects(Map.of("a1-0.text", Files.write(directory.resolve("copied"), content)));

            target.copyObject(source, "a1-0.text", missingDirectory, (_, _) -> {});

            assertThat(Arrays.mismatch(target.readObject("a1-0.text"), content)).isEqualTo(-1);
            assertThatThrownBy(() -> target.copyObject(source, "absent", missingDirectory, (_, _) -> {}))
                    .isInstanceOf(NoSuchFileException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRejectedCopyReplacesNoObject(boolean isOnServer, @TempDir Path temporaryDirectory) throws IOException {
        try (ObjectStore source =
                        isOnServer ? openStore("s3://test/rejected") : ObjectStore.open(temporaryDirectory.toString());
                ObjectStore target = openStore("s3://test/intact")) {
            source.putObjects(Map.of("a1-0.text", Files.writeString(directory.resolve("rejected"), "damaged")));
            target.putObjects(Map.of("a1-0.text", Files.writeString(directory.resolve("rejected"), "intact")));

            assertThatThrownBy(() -> target.copyObject(source, "a1-0.text", temporaryDirectory, (_, _) -> {
                        throw new IOException("rejected");
                    }))
                    .hasMessage("rejected");

            assertThat(target.readObject("a1-0.text")).asString().isEqualTo("intact");
        }
    }

    @Test
    void copiesThroughATemporaryFileToTheEndpointOfTheBackupVariables(@TempDir Path temporaryDirectory)
            throws IOException {
        Map<String, String> variables = new HashMap<>(Map.of("AWS_SESSION_TOKEN", "not for the backup"));
        environment.forEach((name, value) -> variables.put("BACKUP_" + name, value));
        try (TcpProxy proxy =
                new TcpProxy(URI.create(environment.get("AWS_ENDPOINT_URL")).getAuthority())) {
            variables.put("BACKUP_AWS_ENDPOINT_URL", "http://" + proxy.getAddress());
            try (ObjectStore source = openStore("s3://test/near");
                    ObjectStore target = new S3ObjectStore(
                            URI.create("s3://test/far"),
                            S3Connection.selectBackupVariables(variables),
                            S3ObjectStore.IDLE_TIMEOUT)) {
                source.putObjects(Map.of("a1-0.text", Files.writeString(directory.resolve("near"), "content")));
                assertThatThrownBy(() ->
                                target.copyObject(source, "a1-0.text", directory.resolve("missing"), (_, _) -> {}))
                        .hasMessageContaining("missing");

                target.copyObject(source, "a1-0.text", temporaryDirectory, (_, _) -> {});

                assertThat(target.readObject("a1-0.text")).asString().isEqualTo("content");
                assertThat(temporaryDirectory).isEmptyDirectory();
            }
        }
    }

    @Test
    void deletesTheRecordOfAnUploadToAnotherServer() throws IOException {
        client.putObject(
                request -> request.bucket("test").key("copy/.upload-a1-0.text~1"), RequestBody.fromString("other.id"));
        try (ObjectStore store = openStore("s3://test/copy")) {
            store.abortUploads(_ -> true);
        }
        assertThat(client.listObjectsV2(request -> request.bucket("test").prefix("copy/"))
                        .contents())
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 4 << 20})
    void deletesATemporaryFileThatWasCopiedFromADirectory(int sizeBytes) throws IOException {
        String prefix = "moved-" + sizeBytes + "/";
        byte[] content = new byte[sizeBytes];
        new Random(1).nextBytes(content);
        for (String key : List.of("a1-0.text", ".upload-a1-0.text~1")) {
            client.putObject(request -> request.bucket("test").key(prefix + key), RequestBody.fromBytes(content));
        }
        try (ObjectStore store = openStore("s3://test/" + prefix)) {
            store.abortUploads(_ -> true);
        }
        assertThat(client.listObjectsV2(request -> request.bucket("test").prefix(prefix))
                        .contents())
                .extracting(S3Object::key)
                .containsExactly(prefix + "a1-0.text");
    }

    @Test
    void listsAndDeletesMoreThanOnePageAndUnfinishedUploads() throws IOException {
        List<String> keys =
                IntStream.range(1000, 2100).mapToObj(index -> "a1-" + index).toList();
        keys.parallelStream()
                .forEach(key ->
                        client.putObject(request -> request.bucket("test").key("pages/" + key), RequestBody.empty()));
        client.createMultipartUpload(request -> request.bucket("test").key("pages/a2-0"));
        try (ObjectStore store = openStore("s3://test/pages/")) {
            store.putObjects(Map.of("b", Files.writeString(directory.resolve("small"), "content")));
            assertThat(store.listKeys("a1")).isEqualTo(keys);
            assertThat(store.listObjectSizes("b")).containsEntry("b", 7L);
            store.abortUploads("a1-0"::equals);
            assertThat(client.listMultipartUploads(request -> request.bucket("test"))
                            .uploads())
                    .hasSize(1);
            store.abortUploads("a2-0"::equals);
            assertThat(client.listMultipartUploads(request -> request.bucket("test"))
                            .uploads())
                    .isEmpty();
            store.deleteObjects(store.listKeys("a"));
            assertThat(store.listKeys("")).containsExactly("b");
        }
    }

    @Test
    void distinguishesAMissingObjectFromAMissingBucket() {
        Path target = directory.resolve("missing");
        try (ObjectStore store = openStore("s3://test");
                ObjectStore absentStore = openStore("s3://absent")) {
            assertThatThrownBy(() -> store.getObject("key", target)).isInstanceOf(NoSuchFileException.class);
            assertThatThrownBy(() -> absentStore.getObject("key", target))
                    .isExactlyInstanceOf(MissingBucketException.class)
                    .hasMessageContaining("s3://absent");
        }
    }
}
