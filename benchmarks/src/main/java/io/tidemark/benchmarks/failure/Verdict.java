package io.tidemark.benchmarks.failure;

import io.tidemark.client.Json;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Collects a scenario's figures and failed gates, and prints its progress. */
final class Verdict {
    private final PrintWriter output;
    private final long startNanos = System.nanoTime();
    private final Map<String, Object> figures = new LinkedHashMap<>();
    private final List<String> failedGates = new ArrayList<>();

    Verdict(String scenario, PrintWriter output) {
        this.output = output;
        figures.put("scenario", scenario);
        figures.put("failed_gates", failedGates);
    }

    void printProgress(String message) {
        output.println("[" + TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos) + " s] " + message);
        output.flush();
    }

    void putFigure(String name, Object value) {
        Object rounded = value instanceof Double number ? (Object) (Math.rint(number * 1000) / 1000) : value;
        figures.put(name, rounded);
        printProgress(name + " = " + Json.MAPPER.writeValueAsString(rounded));
    }

    void checkGate(String name, boolean isPassed) {
        if (!isPassed) {
            failedGates.add(name);
            printProgress("FAILS " + name);
        }
    }

    /** Prints the figures as one JSON line, and returns the exit status. */
    int printFigures() {
        output.println(Json.MAPPER.writeValueAsString(figures));
        output.flush();
        return failedGates.isEmpty() ? 0 : 1;
    }
}
