package io.tidemark.storage;

import com.google.common.util.concurrent.RateLimiter;
import io.tidemark.api.HugePageOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Stores objects under a prefix of an S3 bucket. The SDK retries each request; segment files carry their own checksums. */
final class S3ObjectStore implements ObjectStore {
    static final long PART_BYTES = 64 << 20;
    private static final int DOWNLOAD_CHUNK_BYTES = 128 << 10;
    private static final double BACKGROUND_BYTES_PER_CORE_SECOND = 16 << 20;
    private static final int MAX_KEYS_PER_DELETE = 1000;

    private final S3Client client;
    /** The short warm-up period keeps an idle limiter from saving up a burst. */
    private final RateLimiter backgroundRate = RateLimiter.create(
            BACKGROUND_BYTES_PER_CORE_SECOND * Runtime.getRuntime().availableProcessors(), Duration.ofMillis(1));

    private final String bucket;
    private final String keyPrefix;

    /** @param location {@code s3://BUCKET} or {@code s3://BUCKET/PREFIX} */
    S3ObjectStore(URI location, Map<String, String> environment) {
        if (location.getAuthority() == null) {
            throw new IllegalArgumentException("The object store '" + location + "' names no bucket");
        }
        bucket = location.getAuthority();
        String path = location.getPath().replaceAll("^/+|/+$", "");
        keyPrefix = path.isEmpty() ? "" : path + "/";
        client = createClient(environment);
    }

    /** Everything is explicit, so that the SDK never asks an instance metadata service. */
    static S3Client createClient(Map<String, String> environment) {
        S3ClientBuilder builder = S3Client.builder()
                .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create(
                        requireVariable(environment, "AWS_ACCESS_KEY_ID"),
                        requireVariable(environment, "AWS_SECRET_ACCESS_KEY"))))
                .region(Region.of(environment.getOrDefault("AWS_REGION", "us-east-1")))
                .defaultsMode(DefaultsMode.STANDARD)
                .httpClientBuilder(UrlConnectionHttpClient.builder().socketTimeout(Duration.ofSeconds(20)))
                // Some S3 servers refuse the SDK's default trailing checksums.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
        String endpoint = environment.get("AWS_ENDPOINT_URL");
        if (endpoint != null) {
            builder.endpointOverride(URI.create(endpoint)).forcePathStyle(true);
        }
        return builder.build();
    }

    private static String requireVariable(Map<String, String> environment, String name) {
        String value = environment.get(name);
        if (value == null) {
            throw new IllegalArgumentException("An s3:// object store needs the environment variable " + name);
        }
        return value;
    }

    @Override
    public void putObjects(Map<String, Path> sources) throws IOException {
        for (Map.Entry<String, Path> source : sources.entrySet()) {
            putObject(source.getKey(), source.getValue());
        }
    }

    private void putObject(String key, Path source) throws IOException {
        long sizeBytes = Files.size(source);
        runRequests("upload " + key, () -> {
            if (sizeBytes <= PART_BYTES) {
                client.putObject(request -> request.bucket(bucket).key(keyPrefix + key), source);
            } else {
                uploadParts(keyPrefix + key, source, sizeBytes);
            }
        });
    }

    /** A failed upload stays listed, so the collector of orphans aborts it. */
    private void uploadParts(String objectKey, Path source, long sizeBytes) {
        String uploadId = client.createMultipartUpload(
                        request -> request.bucket(bucket).key(objectKey))
                .uploadId();
        List<CompletedPart> parts = new ArrayList<>();
        for (long offset = 0; offset < sizeBytes; offset += PART_BYTES) {
            int partNumber = parts.size() + 1;
            long partOffset = offset;
            RequestBody body = RequestBody.fromContentProvider(
                    () -> openAt(source, partOffset),
                    Math.min(PART_BYTES, sizeBytes - offset),
                    "application/octet-stream");
            String eTag = client.uploadPart(
                            request -> request.bucket(bucket)
                                    .key(objectKey)
                                    .uploadId(uploadId)
                                    .partNumber(partNumber),
                            body)
                    .eTag();
            parts.add(CompletedPart.builder().partNumber(partNumber).eTag(eTag).build());
        }
        client.completeMultipartUpload(request -> request.bucket(bucket)
                .key(objectKey)
                .uploadId(uploadId)
                .multipartUpload(upload -> upload.parts(parts)));
    }

    private static InputStream openAt(Path source, long offset) {
        try {
            return Channels.newInputStream(Files.newByteChannel(source).position(offset));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    @Override
    public void getObject(String key, Path target) throws IOException {
        downloadObject(key, target, false);
    }

    @Override
    public void getObjectInBackground(String key, Path target) throws IOException {
        downloadObject(key, target, true);
    }

    private void downloadObject(String key, Path target, boolean isPaced) throws IOException {
        runRequests("download " + key, () -> {
            try (InputStream content =
                            client.getObject(request -> request.bucket(bucket).key(keyPrefix + key));
                    OutputStream output = new HugePageOutputStream(target)) {
                byte[] chunk = new byte[DOWNLOAD_CHUNK_BYTES];
                for (int length; (length = content.readNBytes(chunk, 0, chunk.length)) > 0; ) {
                    output.write(chunk, 0, length);
                    if (isPaced) {
                        backgroundRate.acquire(length);
                    }
                }
            } catch (NoSuchKeyException absent) {
                throw new NoSuchFileException("s3://" + bucket + "/" + keyPrefix + key);
            }
        });
    }

    @Override
    public void deleteObjects(List<String> keys) throws IOException {
        Set<String> objectKeys =
                new HashSet<>(keys.stream().map(key -> keyPrefix + key).toList());
        runRequests("delete " + keys.size() + " objects", () -> {
            for (MultipartUpload upload : streamUploads()
                    .filter(upload -> objectKeys.contains(upload.key()))
                    .toList()) {
                client.abortMultipartUpload(
                        request -> request.bucket(bucket).key(upload.key()).uploadId(upload.uploadId()));
            }
            for (List<ObjectIdentifier> batch : objectKeys.stream()
                    .map(key -> ObjectIdentifier.builder().key(key).build())
                    .gather(Gatherers.windowFixed(MAX_KEYS_PER_DELETE))
                    .toList()) {
                List<S3Error> errors = client.deleteObjects(request -> request.bucket(bucket)
                                .delete(delete -> delete.objects(batch).quiet(true)))
                        .errors();
                if (!errors.isEmpty()) {
                    throw new IOException("Cannot delete " + errors.size() + " objects: " + errors.getFirst());
                }
            }
        });
    }

    @Override
    public List<String> listKeys(String prefix) throws IOException {
        List<String> keys = new ArrayList<>();
        runRequests(
                "list '" + prefix + "'",
                () -> Stream.concat(
                                client
                                        .listObjectsV2Paginator(request ->
                                                request.bucket(bucket).prefix(keyPrefix + prefix))
                                        .contents()
                                        .stream()
                                        .map(S3Object::key),
                                streamUploads()
                                        .map(MultipartUpload::key)
                                        .filter(key -> key.startsWith(keyPrefix + prefix)))
                        .map(key -> key.substring(keyPrefix.length()))
                        // A deeper key belongs to another store.
                        .filter(key -> !key.contains("/"))
                        .distinct()
                        .sorted()
                        .forEach(keys::add));
        return keys;
    }

    /** Not all servers filter uploads by prefix. */
    private Stream<MultipartUpload> streamUploads() {
        return client.listMultipartUploadsPaginator(request -> request.bucket(bucket)).uploads().stream();
    }

    @Override
    public void close() {
        client.close();
    }

    private interface Requests {
        void run() throws IOException;
    }

    private void runRequests(String action, Requests requests) throws IOException {
        try {
            requests.run();
        } catch (SdkException | UncheckedIOException failure) {
            throw new IOException(
                    "Cannot " + action + " in s3://" + bucket + "/" + keyPrefix + ": " + failure.getMessage(), failure);
        }
    }
}
