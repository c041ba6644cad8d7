package io.tidemark.broker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ControllerMemoryTest extends BrokerFixture {
    @Test
    void writesAreRefusedWhileTheControllerMemoryIsLow() {
        String body = "{\"deletes\": [\"a\"]}";
        controller.isControllerMemoryLow = true;
        assertThat(sendRequest("POST", TICKETS + "/write", body).requireError(429, "overloaded"))
                .contains("log_retention");

        controller.isControllerMemoryLow = false;
        sendRequest("POST", TICKETS + "/write", body).requireSuccess();
    }

    @Test
    void theStatusReportsLowControllerMemory() {
        for (boolean isLow : new boolean[] {true, false}) {
            controller.isControllerMemoryLow = isLow;
            assertThat(sendRequest("GET", "/v1/status", null)
                            .requireSuccess()
                            .required("controller_memory_low")
                            .booleanValue())
                    .isEqualTo(isLow);
        }
    }
}
