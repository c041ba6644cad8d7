package io.tidemark.cli;

import io.tidemark.client.BrokerOptions;
import io.tidemark.client.TidemarkClient;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tidemark set-log-shards}. */
@Command(name = "set-log-shards", description = "Raises the number of log shards that take writes.")
public final class SetLogShardsCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Mixin
    private BrokerOptions brokers = new BrokerOptions();

    @Parameters(paramLabel = "COUNT", description = "The number of shards.")
    private int shardCount;

    @Override
    public Integer call() {
        try (TidemarkClient client = brokers.createInteractiveClient()) {
            client.setLogShardCount(shardCount);
        }
        spec.commandLine().getOut().println("Set the log shard count to " + shardCount);
        return 0;
    }
}
