package io.tidemark.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ApiError;
import io.tidemark.verifier.VerificationReport.Availability;
import io.tidemark.verifier.history.Exchange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class VerificationReportTest {
    @Test
    void aLongOutageFailsAlthoughItHasFewRequests() {
        ApiError refusal = new ApiError("unavailable", "", true, null);
        List<Exchange<String, String>> searches = new ArrayList<>();
        for (long sentMs = 1; sentMs <= 20_000; sentMs += sentMs < 5000 ? 10 : 2000) {
            searches.add(new Exchange<>("", sentMs * 1_000_000, 0, null, sentMs < 5000 ? null : refusal));
        }
        Availability seconds = VerificationReport.countServedSeconds(searches.stream(), 20_000_000_000L);
        VerificationReport report = new VerificationReport(
                List.of(), Map.of(), Map.of(), Map.of(), Map.of("searches", seconds), 1, List.of(), List.of());

        assertThat(VerificationReport.checkAvailability(List.of(report), 80))
                .containsExactly("Most searches succeeded in only 5 of 20 seconds; they must in at least 50%");
        assertThat(VerificationReport.checkAvailability(List.of(report), 25)).isEmpty();
    }

    @Test
    void aRunWithTooFewSuccessesFails() {
        Map<String, Availability> availability = Map.of(
                "writes",
                new Availability(80, 100),
                "reads",
                new Availability(79, 100),
                "searches",
                new Availability(0, 0));
        VerificationReport report =
                new VerificationReport(List.of(), Map.of(), Map.of(), availability, Map.of(), 1, List.of(), List.of());
        assertThat(VerificationReport.checkAvailability(List.of(report, report), 80))
                .containsExactly(
                        "Only 158 of 200 reads succeeded; at least 80% must",
                        "Only 0 of 0 searches succeeded; at least 80% must");
    }
}
