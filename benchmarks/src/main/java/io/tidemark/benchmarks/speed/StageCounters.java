package io.tidemark.benchmarks.speed;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** The cluster's metrics that have a {@code stage} label, at one moment, summed over the nodes. */
record StageCounters(Map<String, Map<String, Double>> valuesByMetricAndStage) {
    private static final Pattern SAMPLE =
            Pattern.compile("^tidemark_(\\w+)\\{[^}]*stage=\"(\\w+)\"[^}]*} (\\S+)$", Pattern.MULTILINE);
    private static final int TIMEOUT_MS = 5000;

    /** Returns no counters if a broker does not answer, as in overload. */
    static StageCounters scrapeBrokers(List<URI> brokers) {
        List<String> pages = new ArrayList<>();
        try {
            for (URI broker : brokers) {
                URLConnection connection = broker.resolve("/metrics").toURL().openConnection();
                connection.setConnectTimeout(TIMEOUT_MS);
                connection.setReadTimeout(TIMEOUT_MS);
                try (InputStream body = connection.getInputStream()) {
                    pages.add(new String(body.readAllBytes(), StandardCharsets.UTF_8));
                }
            }
        } catch (IOException _) {
            pages.clear();
        }
        return parsePages(pages);
    }

    static StageCounters parsePages(List<String> pages) {
        Map<String, Map<String, Double>> values = new HashMap<>();
        for (int index = 0; index < pages.size(); index++) {
            for (MatchResult sample : SAMPLE.matcher(pages.get(index)).results().toList()) {
                // Every broker exports the counters of all readers.
                if (index == 0 || !sample.group(1).startsWith("reader_")) {
                    values.computeIfAbsent(sample.group(1), _ -> new HashMap<>())
                            .merge(sample.group(2), Double.parseDouble(sample.group(3)), Double::sum);
                }
            }
        }
        return new StageCounters(values);
    }

    /** Returns the increase of each counter that {@code start} also has. */
    StageCounters subtractCounters(StageCounters start) {
        Map<String, Map<String, Double>> increases = new HashMap<>();
        valuesByMetricAndStage.forEach((metric, values) -> values.forEach((stage, value) -> {
            Double startValue = start.getValues(metric).get(stage);
            if (startValue != null && value > startValue) {
                increases.computeIfAbsent(metric, _ -> new HashMap<>()).put(stage, value - startValue);
            }
        }));
        return new StageCounters(increases);
    }

    /** @param metric a name without the prefix {@code tidemark_} */
    Map<String, Double> getValues(String metric) {
        return valuesByMetricAndStage.getOrDefault(metric, Map.of());
    }

    Map<String, Double> computeRatios(String dividendMetric, String divisorMetric) {
        Map<String, Double> ratios = new TreeMap<>();
        getValues(divisorMetric)
                .forEach((stage, divisor) ->
                        ratios.put(stage, getValues(dividendMetric).getOrDefault(stage, 0.0) / divisor));
        return ratios;
    }
}
