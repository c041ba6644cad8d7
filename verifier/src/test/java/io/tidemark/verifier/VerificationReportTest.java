package io.tidemark.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.verifier.VerificationReport.Availability;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class VerificationReportTest {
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
                new VerificationReport(List.of(), Map.of(), Map.of(), availability, 1, List.of(), List.of());
        assertThat(VerificationReport.checkAvailability(List.of(report, report), 80))
                .containsExactly(
                        "Only 158 of 200 reads succeeded; at least 80% must",
                        "Only 0 of 0 searches succeeded; at least 80% must");
    }
}
