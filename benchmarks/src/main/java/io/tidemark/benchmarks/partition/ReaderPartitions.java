package io.tidemark.benchmarks.partition;

import io.tidemark.api.proto.Lane;
import io.tidemark.benchmarks.workload.Tenant;
import io.tidemark.client.Document;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The segments of the two partitions of one reader, in {@code directory}. */
record ReaderPartitions(PartitionWorkload workload, Lane lane, Path directory) {
    static final int PARTITION_COUNT = 2;

    /** Both partitions number their tickets from 0, so the suffix makes the ids distinct. */
    static String getIdSuffix(int partition) {
        return partition == 0 ? "" : "-" + partition;
    }

    static String getNamePrefix(int partition) {
        return "p" + partition + "-";
    }

    /** Does nothing if the partition was written before. The odd multiples of the document count are left to {@link KeywordCalls}. */
    void writeSegments(int partition) throws IOException {
        Tenant tenant = workload.createTenant();
        long firstTextNumber = 2L * partition * workload.documentCount();
        new PartitionBuilder(
                        getPartitionDirectory(partition),
                        getNamePrefix(partition),
                        ReaderProtocol.getLane(lane).components(),
                        workload.getCollection())
                .writeSegments(workload.documentCount(), ticket -> {
                    Document document = tenant.generateTicket(ticket, 0);
                    return partition == 0
                            ? document
                            : new Document(
                                    document.id() + getIdSuffix(partition),
                                    tenant.generateText(firstTextNumber + ticket),
                                    document.attributes());
                });
    }

    /** Creates an object store of hard links to the segments and manifests, so it must be on the file system of {@code directory}. */
    void linkObjects(Path storeDirectory) throws IOException {
        Files.createDirectories(storeDirectory);
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            try (Stream<Path> files = Files.list(getPartitionDirectory(partition))) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    Files.createLink(storeDirectory.resolve(file.getFileName()), file);
                }
            }
        }
    }

    private Path getPartitionDirectory(int partition) {
        return directory.resolve(getNamePrefix(partition) + lane + "-" + workload.formatCorpusName());
    }
}
