package io.tidemark.cli;

import io.tidemark.client.BrokerOptions;
import io.tidemark.client.TidemarkClient;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code tidemark set-replicas}. */
@Command(name = "set-replicas", description = "Sets the number of readers that each partition has in a lane.")
public final class SetReplicasCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Mixin
    private BrokerOptions brokers = new BrokerOptions();

    @Option(names = "--keyword", paramLabel = "COUNT", description = "Replicas in the keyword lane.")
    private @Nullable Integer keywordCount;

    @Option(names = "--vector", paramLabel = "COUNT", description = "Replicas in the vector lane.")
    private @Nullable Integer vectorCount;

    @Override
    public Integer call() {
        if (keywordCount == null && vectorCount == null) {
            throw new ParameterException(spec.commandLine(), "pass --keyword, --vector or both");
        }
        try (TidemarkClient client = brokers.createInteractiveClient()) {
            client.setReplicaCounts(keywordCount, vectorCount);
        }
        spec.commandLine()
                .getOut()
                .println("Set. `status` shows under_replicated_partition_count while replicas load.");
        return 0;
    }
}
