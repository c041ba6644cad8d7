package io.tidemark.broker.usage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.RateLimiter;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Stage;
import io.tidemark.broker.http.Exchange;
import io.tidemark.broker.json.JsonBody;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JsonGenerator;

/** Logs one line of JSON for a slow read. The rate is limited, because an overload makes every read slow. Thread-safe. */
public final class SlowQueryLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(SlowQueryLog.class);
    private static final double MAX_LINES_PER_SECOND = 5;

    private final long thresholdNanos;
    private final RateLimiter lineRate = RateLimiter.create(MAX_LINES_PER_SECOND);
    private final AtomicLong skippedCount = new AtomicLong();

    public SlowQueryLog(Duration threshold) {
        thresholdNanos = TimeUnit.NANOSECONDS.convert(threshold);
    }

    void recordRead(
            String operation,
            Exchange exchange,
            RequestTrace trace,
            long durationNanos,
            @Nullable ErrorCode errorCode) {
        if (durationNanos < thresholdNanos) {
            return;
        }
        if (!lineRate.tryAcquire()) {
            skippedCount.incrementAndGet();
            return;
        }
        JsonBody entry = json -> {
            json.writeStringProperty("operation", operation);
            json.writeStringProperty("collection", exchange.pathParameter());
            json.writeStringProperty("key", exchange.key().name());
            json.writeStringProperty("outcome", errorCode == null ? "ok" : errorCode.getWireName());
            writeMilliseconds(json, "duration_ms", durationNanos);
            json.writeObjectPropertyStart("stages_ms");
            for (Stage stage : Stage.values()) {
                if (trace.getStageNanos(stage) > 0) {
                    writeMilliseconds(json, stage.name().toLowerCase(Locale.ROOT), trace.getStageNanos(stage));
                }
            }
            json.writeEndObject();
            json.writeNumberProperty("skipped_count", skippedCount.getAndSet(0));
            json.writeNumberProperty("request_bytes", trace.getBodySizeBytes());
            byte[] body = trace.findBody();
            String shape = body == null ? null : RequestShape.describeRequest(body);
            if (shape != null) {
                json.writeName("request");
                json.writeRawValue(shape);
            }
        };
        ByteArrayOutputStream line = new ByteArrayOutputStream();
        entry.writeObject(line);
        LOGGER.info("{}", line.toString(UTF_8).stripTrailing());
    }

    private static void writeMilliseconds(JsonGenerator json, String name, long nanos) {
        json.writeNumberProperty(name, Math.round(nanos / 1e5) / 10.0);
    }
}
