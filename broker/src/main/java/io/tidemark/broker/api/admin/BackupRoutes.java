package io.tidemark.broker.api.admin;

import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.proto.Command;
import io.tidemark.broker.catalog.Commands;
import io.tidemark.broker.http.Exchange;
import io.tidemark.broker.http.JsonRoute;
import io.tidemark.broker.http.Method;
import io.tidemark.broker.json.JsonBody;
import io.tidemark.broker.json.JsonInput;
import java.util.List;
import java.util.OptionalLong;

/** The handlers that {@code tidemark backup} calls before and after its copy. */
record BackupRoutes(ControllerClient controller) {
    List<JsonRoute> listRoutes() {
        return List.of(
                new JsonRoute(Method.POST, "/v1/admin/flush", "request_flush", this::requestFlush),
                new JsonRoute(Method.POST, "/v1/admin/backups", "report_backup", this::reportBackup));
    }

    private JsonBody requestFlush(Exchange exchange) {
        Command command = JsonInput.parseOptionalBody(exchange.readBody(), input -> {
            if (input.readFieldName() != null) {
                throw JsonInput.createFailure("A flush has no fields; send an empty body");
            }
            return Command.newBuilder().setRequestFlush(true).build();
        });
        long flushTs = Commands.commitCommand(
                        controller, command, exchange.getCommitDeadlineTs(), exchange.createChangeDeadline())
                .getTs();
        return json -> json.writeNumberProperty("flush_ts", flushTs);
    }

    private JsonBody reportBackup(Exchange exchange) {
        long snapshotTs = JsonInput.parseOptionalBody(exchange.readBody(), input -> {
            OptionalLong ts = OptionalLong.empty();
            for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
                if (!name.equals("snapshot_ts")) {
                    throw input.refuseField("snapshot_ts");
                }
                ts = input.readOptionalLong(1, Long.MAX_VALUE);
            }
            return ts.orElseThrow(
                    () -> JsonInput.createFailure("'snapshot_ts' is required; pass that of the finished backup"));
        });
        Command command = Command.newBuilder().setReportBackup(snapshotTs).build();
        Commands.commitCommand(controller, command, exchange.getCommitDeadlineTs(), exchange.createChangeDeadline());
        return json -> json.writeNumberProperty("snapshot_ts", snapshotTs);
    }
}
