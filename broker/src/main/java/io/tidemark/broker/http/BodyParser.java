package io.tidemark.broker.http;

import io.tidemark.api.Limits;
import io.tidemark.broker.admission.LargeRequestParser;
import io.tidemark.broker.admission.MemoryBudget.Reservation;
import io.tidemark.query.Deadline;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Parses a body and reserves the heap of its objects, which can be 30 times its size. A request never waits for that memory
 * in parsed form: it is discarded, and parsed again once the memory is reserved.
 */
public record BodyParser<R>(
        Function<byte[], R> parser, ToLongFunction<R> sizeEstimator, Function<R, Deadline> deadlineFactory) {
    /** Runs a task on a thread that suits the size of the body. */
    public interface ParserExecutor {
        <T> T runTask(String collectionName, int sizeBytes, Deadline deadline, Supplier<T> task);
    }

    public record ParsedRequest<R>(R request, Deadline deadline) {}

    private record Attempt<R>(@Nullable R request, long sizeBytes, Deadline deadline) {}

    /** Keeps a parser that outlives its deadline from using the reservation, which the request's thread then closes. */
    private static final class ReservationGuard implements AutoCloseable {
        private final Reservation memory;
        private boolean isClosed;

        ReservationGuard(Reservation memory) {
            this.memory = memory;
        }

        synchronized boolean tryReserveParsedBytes(long sizeBytes) {
            return !isClosed && memory.tryReserveParsedBytes(sizeBytes);
        }

        @Override
        public synchronized void close() {
            isClosed = true;
        }
    }

    /** Returns the timeout that applies until {@code body} is parsed. Only a body that can wait for a parser is scanned. */
    public static int boundTimeoutMs(byte[] body, ToIntFunction<byte[]> scanner) {
        return body.length < LargeRequestParser.MIN_JSON_BYTES ? Limits.MAX_TIMEOUT_MS : scanner.applyAsInt(body);
    }

    /** {@code parseDeadline} applies until the request is parsed, and must not precede the request's own deadline. */
    public ParsedRequest<R> parseBody(Exchange exchange, byte[] body, ParserExecutor executor, Deadline parseDeadline) {
        Reservation memory = exchange.memory();
        String name = memory.getShareName();
        Attempt<R> attempt;
        try (ReservationGuard guard = new ReservationGuard(memory)) {
            attempt = executor.runTask(name, body.length, parseDeadline, () -> tryParseBody(body, guard));
        }
        R request = attempt.request();
        if (request == null) {
            memory.reserveBytes(attempt.sizeBytes(), attempt.deadline());
            request = executor.runTask(name, body.length, attempt.deadline(), () -> parser.apply(body));
        }
        return new ParsedRequest<>(request, attempt.deadline());
    }

    private Attempt<R> tryParseBody(byte[] body, ReservationGuard memory) {
        R request = parser.apply(body);
        long sizeBytes = sizeEstimator.applyAsLong(request);
        return new Attempt<>(
                memory.tryReserveParsedBytes(sizeBytes) ? request : null, sizeBytes, deadlineFactory.apply(request));
    }
}
