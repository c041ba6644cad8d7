package io.tidemark.broker.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.proto.StoredDocument;
import io.tidemark.broker.http.PrivateListener;
import io.tidemark.broker.json.JsonBody;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Sends requests for random samples, in the forms in which clients send theirs. Thread-safe. */
record WarmUpClient(PrivateListener listener, List<Sample> samples) {
    private static final Pattern NEXT_CURSOR = Pattern.compile("\"next_cursor\":\"([^\"]+)\"");
    private static final Pattern COMMIT_TS = Pattern.compile("\"commit_ts\":([0-9]+)");
    private static final JsonBody NO_FIELDS = _ -> {};

    record Sample(String collectionName, StoredDocument document) {
        String getPath(String operation) {
            return "/v1/collections/" + collectionName + "/" + operation;
        }
    }

    void sendSearchBatch(int requestCount) throws IOException {
        sendBatch("search", requestCount, document -> SampleRequests.createSearch(document, createSeed(), NO_FIELDS));
    }

    void readTwoPages() throws IOException {
        Sample sample = chooseSample();
        long seed = createSeed();
        Matcher cursor = NEXT_CURSOR.matcher(sendSearch(sample, seed, NO_FIELDS));
        if (cursor.find()) {
            sendSearch(sample, seed, json -> json.writeStringProperty("cursor", cursor.group(1)));
        }
    }

    /** Also sends a search that waits for the batch. */
    void sendWriteBatch(int requestCount) throws IOException {
        Matcher commitTs = COMMIT_TS.matcher(sendBatch("write", requestCount, SampleRequests::createWrite));
        if (!commitTs.find()) {
            throw new IOException("All " + requestCount + " writes of a batch were refused");
        }
        long minTs = Long.parseLong(commitTs.group(1));
        sendSearch(chooseSample(), createSeed(), json -> json.writeNumberProperty("min_ts", minTs));
    }

    private String sendSearch(Sample sample, long seed, JsonBody extraFields) throws IOException {
        return listener.postRequest(
                sample.getPath("search"), SampleRequests.createSearch(sample.document(), seed, extraFields));
    }

    private String sendBatch(String operation, int requestCount, Function<StoredDocument, byte[]> bodyFactory)
            throws IOException {
        ByteArrayOutputStream batch = new ByteArrayOutputStream();
        for (int index = 0; index < requestCount; index++) {
            Sample sample = chooseSample();
            batch.writeBytes(("{\"path\":\"" + sample.getPath(operation) + "\"}\n").getBytes(UTF_8));
            batch.writeBytes(bodyFactory.apply(sample.document()));
        }
        return listener.postRequest("/v1/batch", batch.toByteArray());
    }

    private Sample chooseSample() {
        return samples.get(ThreadLocalRandom.current().nextInt(samples.size()));
    }

    private static long createSeed() {
        return ThreadLocalRandom.current().nextLong();
    }
}
