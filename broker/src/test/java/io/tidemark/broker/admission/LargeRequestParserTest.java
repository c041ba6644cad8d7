package io.tidemark.broker.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.broker.http.BodyParser.ParserExecutor;
import io.tidemark.query.Deadline;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class LargeRequestParserTest {
    private final Deadline deadline = Deadline.startNow(600_000);

    @Test
    void onlyLargeInputsLeaveTheCallingThread() {
        assertThat(LargeRequestParser.parseText("tickets", 100, deadline, Thread::currentThread))
                .isSameAs(Thread.currentThread());
        assertThat(LargeRequestParser.parseText("tickets", 100_000, deadline, Thread::currentThread))
                .isNotSameAs(Thread.currentThread())
                .matches(thread -> !thread.isVirtual());
    }

    @Test
    void noOtherCollectionSharesTheExhaustedPermits() throws InterruptedException {
        int permitCount = 2 * Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2);
        CountDownLatch started = new CountDownLatch(permitCount);
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        for (int count = 0; count < permitCount; count++) {
            Thread.startVirtualThread(() -> LargeRequestParser.analyzePage("tenant-142", 1 << 20, deadline, () -> {
                started.countDown();
                return release.join();
            }));
        }
        try {
            started.await();
            for (int number = 143; number < 400; number++) {
                assertThat(LargeRequestParser.analyzePage(
                                "tenant-" + number, 1 << 20, Deadline.startNow(1), () -> true))
                        .isTrue();
            }
            assertThatThrownBy(() ->
                            LargeRequestParser.analyzePage("tenant-142", 1 << 20, Deadline.startNow(1), () -> true))
                    .hasMessageContaining("too many large requests");
        } finally {
            release.complete(true);
        }
    }

    static List<ParserExecutor> listParsers() {
        return List.of(LargeRequestParser::parseText, LargeRequestParser::parseJson, LargeRequestParser::parseWrite);
    }

    @ParameterizedTest
    @MethodSource("listParsers")
    void oneCollectionLeavesAThreadForTheOthers(ParserExecutor parser) throws InterruptedException {
        int permitCount = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2);
        CountDownLatch started = new CountDownLatch(permitCount);
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        for (int count = 0; count < permitCount; count++) {
            Thread.startVirtualThread(() -> parser.runTask("busy", 1 << 20, deadline, () -> {
                started.countDown();
                return release.join();
            }));
        }
        try {
            started.await();
            assertThat(parser.runTask("other", 1 << 20, Deadline.startNow(10_000), () -> true))
                    .isTrue();
            assertThatThrownBy(() -> parser.runTask("busy~0000000000000001", 1 << 20, Deadline.startNow(1), () -> true))
                    .hasMessageContaining("too many large requests");
        } finally {
            release.complete(true);
        }
    }

    @Test
    void aRefusalReachesTheCallerUnchanged() {
        TidemarkException refusal = new TidemarkException(ErrorCode.INVALID_REQUEST, "'query' is required");
        assertThatThrownBy(() -> LargeRequestParser.parseJson("tickets", 100_000, deadline, () -> {
                    throw refusal;
                }))
                .isSameAs(refusal);
    }
}
