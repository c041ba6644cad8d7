package io.tidemark.broker.http;

import io.tidemark.broker.admission.MemoryBudget.Reservation;
import io.tidemark.query.Deadline;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Parses a body and reserves the heap of its objects, which can be 30 times its size. A request never waits for that memory
 * in parsed form: it is discarded, and parsed again once the memory is reserved.
 */
record BodyParser<R>(
        Function<byte[], R> parser, ToLongFunction<R> sizeEstimator, Function<R, Deadline> deadlineFactory) {
    /** Runs a task on a thread that suits the size of the body. */
    interface ParserExecutor {
        <T> T runTask(String collectionName, int sizeBytes, Deadline deadline, Supplier<T> task);
    }

    record ParsedRequest<R>(R request, Deadline deadline) {}

    private record Attempt<R>(@Nullable R request, long sizeBytes, Deadline deadline) {}

    /** {@code queueDeadline} bounds the wait for a thread while the request's own timeout is unknown. */
    ParsedRequest<R> parseBody(Exchange exchange, byte[] body, ParserExecutor executor, Deadline queueDeadline) {
        String name = exchange.pathParameter();
        Reservation memory = exchange.memory();
        Attempt<R> attempt = executor.runTask(name, body.length, queueDeadline, () -> tryParseBody(body, memory));
        R request = attempt.request();
        if (request == null) {
            memory.reserveBytes(attempt.sizeBytes(), attempt.deadline());
            request = executor.runTask(name, body.length, attempt.deadline(), () -> parser.apply(body));
        }
        return new ParsedRequest<>(request, attempt.deadline());
    }

    private Attempt<R> tryParseBody(byte[] body, Reservation memory) {
        R request = parser.apply(body);
        long sizeBytes = sizeEstimator.applyAsLong(request);
        return new Attempt<>(
                memory.tryReserveParsedBytes(sizeBytes) ? request : null, sizeBytes, deadlineFactory.apply(request));
    }
}
