package io.tidemark.broker.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.CreateCollection;
import io.tidemark.broker.catalog.CollectionService;
import io.tidemark.query.Deadline;
import io.tidemark.testsupport.FakeController;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class RollbackGateTest {
    @Test
    void noCollectionIsAccessibleWhileANodeReportsLostWrites() {
        FakeController controller = new FakeController(1, 1000) {
            @Override
            public String getRollbackReporter() {
                return "reader-7";
            }
        };
        controller.createCollection("tickets", 1);
        CollectionService collections = new CollectionService(controller);
        Deadline deadline = Deadline.startNow(30_000);

        for (ThrowingCallable call : List.<ThrowingCallable>of(
                () -> collections.getCollection("tickets", deadline),
                () -> collections.getCurrentCollection("tickets", deadline),
                () -> collections.listCollections("", 1, _ -> true, deadline),
                () -> collections.createCollection(
                        CreateCollection.newBuilder().setName("new").build(), Long.MAX_VALUE, deadline))) {
            assertThatThrownBy(call)
                    .hasMessageContainingAll("reader-7", "All controllers are lost")
                    .isInstanceOfSatisfying(
                            TidemarkException.class,
                            refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
        }
    }
}
