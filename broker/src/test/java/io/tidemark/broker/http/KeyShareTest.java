package io.tidemark.broker.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.broker.http.RouteTable.TimedRoute;
import io.tidemark.security.Access;
import io.tidemark.security.ApiKey;
import io.tidemark.testsupport.FakeController;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyShareTest {
    private final FakeController controller = new FakeController(1, 1_000_000);
    private final ShareNames shareNames = ShareNames.forView(controller.getView());

    @BeforeEach
    void createCollection() {
        controller.createCollection("tickets", 1);
    }

    @ParameterizedTest
    @CsvSource({"tenant-*", "*"})
    void keyWithoutACollectionOfItsOwnTakesNoOthersShare(String pattern) {
        ApiKey key = new ApiKey("helpdesk", Access.READ, List.of(pattern), "0".repeat(64));

        assertThat(selectShare("search", "tenant-absent", key)).isNotEqualTo("tickets");
    }

    @ParameterizedTest
    @CsvSource({"tickets, tickets", "tenant-*, tenant-absent", "tick*, tickets", "tickets*, tickets"})
    void routesWithoutACollectionGiveAKeyNoFurtherShare(String pattern, String collectionName) {
        ApiKey key = new ApiKey("helpdesk", Access.READ, List.of(pattern), "0".repeat(64));

        assertThat(List.of(
                        selectShare("create_pin", "", key),
                        selectShare("renew_pin", "7", key),
                        selectShare("batch", "", key)))
                .containsOnly(selectShare("search", collectionName, key));
    }

    private String selectShare(String operation, String pathParameter, ApiKey key) {
        JsonRoute endpoint = new JsonRoute(Method.POST, "/" + operation, operation, _ -> _ -> {});
        TimedRoute route = new TimedRoute(
                endpoint, AccessPolicy.forOperation(operation), new SimpleMeterRegistry().timer(operation));
        return shareNames.selectShare(route, pathParameter, key);
    }
}
