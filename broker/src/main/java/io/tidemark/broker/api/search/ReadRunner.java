package io.tidemark.broker.api.search;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.broker.admission.LargeRequestParser;
import io.tidemark.broker.http.BodyParser;
import io.tidemark.broker.http.Exchange;
import io.tidemark.query.Deadline;
import java.time.Duration;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;

/** Parses and runs a read so that large bodies, which cost CPU before admission, cannot take the broker from other collections. */
public final class ReadRunner {
    /** A connection that repeats refused reads at once can send 250 kB a second. */
    private static final long REFUSAL_NANOS_PER_BYTE = 4_000;

    private ReadRunner() {}

    public static <R, T> T runRead(
            Exchange exchange,
            Function<byte[], R> parser,
            ToLongFunction<R> sizeEstimator,
            ToIntFunction<R> timeoutMsGetter,
            BiFunction<R, Deadline, T> reader) {
        byte[] body = exchange.readBody();
        long minRefusalNanos = body.length * REFUSAL_NANOS_PER_BYTE;
        BodyParser<R> bodyParser = new BodyParser<>(
                parser, sizeEstimator, request -> exchange.createDeadline(timeoutMsGetter.applyAsInt(request)));
        var parsed = bodyParser.parseBody(
                exchange,
                body,
                LargeRequestParser::parseJson,
                exchange.createDeadline(BodyParser.boundTimeoutMs(body, ReadParser::scanTimeoutMs)));
        Deadline deadline = parsed.deadline();
        try {
            return reader.apply(parsed.request(), deadline);
        } catch (TidemarkException e) {
            long delayNanos = deadline.arrivalNanos()
                    + Math.min(minRefusalNanos, deadline.getTimeoutNanos() / 2)
                    - System.nanoTime();
            if (e.getCode() == ErrorCode.OVERLOADED && delayNanos > 0) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(delayNanos));
            }
            throw e;
        }
    }
}
