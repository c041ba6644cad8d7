package io.tidemark.broker.json;

import io.tidemark.broker.catalog.PinService;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.Function;

/** Parses the bodies of requests that go to the controller. An empty body is an empty object. */
public final class AdminParser {
    private static final long DEFAULT_PIN_TTL_MS = Duration.ofMinutes(10).toMillis();

    private AdminParser() {}

    /** Returns the collection's partition count, or 0 for all partitions. */
    public static int parseCollectionSettings(byte[] body, int clusterPartitionCount) {
        return parseOptionalBody(body, input -> {
            int partitionCount = 0;
            for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
                if (!name.equals("partitions")) {
                    throw input.refuseField("partitions");
                }
                partitionCount = input.readOptionalInteger(1, clusterPartitionCount, 0);
            }
            return partitionCount;
        });
    }

    public static boolean parseIndexingPaused(byte[] body) {
        return parseOptionalBody(body, input -> {
            Boolean isPaused = null;
            for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
                if (!name.equals("paused")) {
                    throw input.refuseField("paused");
                }
                isPaused = input.readBoolean();
            }
            if (isPaused == null) {
                throw JsonInput.createFailure("'paused' is required; pass true or false");
            }
            return isPaused;
        });
    }

    public static PinRequest parsePin(byte[] body) {
        return parseOptionalBody(body, input -> {
            OptionalLong snapshotTs = OptionalLong.empty();
            OptionalLong ttlMs = OptionalLong.empty();
            for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
                switch (name) {
                    case "snapshot_ts" -> snapshotTs = input.readOptionalLong(0, ReadParser.MAX_TIMESTAMP);
                    case "ttl_ms" -> ttlMs = input.readOptionalLong(1, PinService.MAX_TTL_MS);
                    default -> throw input.refuseField("snapshot_ts or ttl_ms");
                }
            }
            return new PinRequest(snapshotTs, ttlMs.orElse(DEFAULT_PIN_TTL_MS));
        });
    }

    /** Returns the {@code ttl_ms} of a renewal. */
    public static long parsePinRenewal(byte[] body) {
        PinRequest request = parsePin(body);
        if (request.snapshotTs().isPresent()) {
            throw JsonInput.createFailure("A renewal cannot change 'snapshot_ts'; omit it, or create another pin");
        }
        return request.ttlMs();
    }

    private static <T> T parseOptionalBody(byte[] body, Function<JsonInput, T> reader) {
        return JsonInput.parseBody(body.length == 0 ? "{}".getBytes(StandardCharsets.UTF_8) : body, reader);
    }

    public record PinRequest(OptionalLong snapshotTs, long ttlMs) {}
}
