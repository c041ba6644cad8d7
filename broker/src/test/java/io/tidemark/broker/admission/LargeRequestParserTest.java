package io.tidemark.broker.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.query.Deadline;
import org.junit.jupiter.api.Test;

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
    void aRefusalReachesTheCallerUnchanged() {
        TidemarkException refusal = new TidemarkException(ErrorCode.INVALID_REQUEST, "'query' is required");
        assertThatThrownBy(() -> LargeRequestParser.parseJson("tickets", 100_000, deadline, () -> {
                    throw refusal;
                }))
                .isSameAs(refusal);
    }
}
