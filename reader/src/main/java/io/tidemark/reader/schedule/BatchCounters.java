package io.tidemark.reader.schedule;

import io.tidemark.api.proto.NodeReport;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderStageTotals;
import io.tidemark.reader.rpc.Call;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** The totals of the batches that a reader's workers have run, by stage. Not thread-safe. */
final class BatchCounters {
    private enum Stage {
        STATISTICS,
        PROBE,
        KEYWORD,
        VECTOR,
        FETCH,
        SCAN;

        static Stage of(ReaderRequest request) {
            return switch (request.getKindCase()) {
                case STATISTICS -> STATISTICS;
                case KEYWORD, KIND_NOT_SET -> request.getIsProbe() ? PROBE : KEYWORD;
                case VECTOR -> VECTOR;
                case FETCH -> FETCH;
                case SCAN -> SCAN;
            };
        }
    }

    private final Map<Stage, ReaderStageTotals.Builder> totalsByStage = new EnumMap<>(Stage.class);

    /** Counts one batch for each stage among {@code calls}, and divides the elapsed time evenly among the calls. */
    void recordBatch(List<Call> calls, long startNanos, long endNanos) {
        Set<Stage> countedStages = EnumSet.noneOf(Stage.class);
        for (Call call : calls) {
            Stage stage = Stage.of(call.getRequest());
            ReaderStageTotals.Builder totals =
                    totalsByStage.computeIfAbsent(stage, _ -> ReaderStageTotals.newBuilder());
            totals.setBatchCount(totals.getBatchCount() + (countedStages.add(stage) ? 1 : 0))
                    .setCallCount(totals.getCallCount() + 1)
                    .setWaitNanos(totals.getWaitNanos()
                            + Math.max(0, startNanos - call.getDeadline().arrivalNanos()))
                    .setBusyNanos(totals.getBusyNanos() + (endNanos - startNanos) / calls.size());
        }
    }

    void fillReport(NodeReport.Builder report) {
        totalsByStage.forEach(
                (stage, totals) -> report.putReaderStages(stage.name().toLowerCase(Locale.ROOT), totals.build()));
    }
}
