package io.tidemark.cli;

import io.tidemark.client.BrokerOptions;
import io.tidemark.client.TidemarkClient;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tidemark set-partitions}. */
@Command(
        name = "set-partitions",
        description = "Raises the cluster's partition count. It moves no document; `reindex` does.")
public final class SetPartitionsCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Mixin
    private BrokerOptions brokers = new BrokerOptions();

    @Parameters(paramLabel = "COUNT", description = "The number of partitions.")
    private int partitionCount;

    @Override
    public Integer call() {
        try (TidemarkClient client = brokers.createInteractiveClient()) {
            client.setPartitionCount(partitionCount);
        }
        spec.commandLine().getOut().println("Set the partition count to " + partitionCount);
        return 0;
    }
}
