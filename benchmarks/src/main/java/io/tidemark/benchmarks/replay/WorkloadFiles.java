package io.tidemark.benchmarks.replay;

import io.tidemark.benchmarks.workload.RequestSource;
import io.tidemark.benchmarks.workload.Workload;
import java.util.List;

/** The requests of a workload directory. Each file starts again at its end. */
sealed class WorkloadFiles implements RequestSource permits RevisingSource {
    private final Workload workload;
    private final CyclicReader<Workload.QueryLine> queries;
    private final CyclicReader<Workload.WriteLine> writes;

    WorkloadFiles(Workload workload) {
        this.workload = workload;
        queries = new CyclicReader<>(workload.getQueriesFile(), Workload.QueryLine.class);
        writes = new CyclicReader<>(workload.getWritesFile(), Workload.WriteLine.class);
        if (queries.getRecordCount() == 0) {
            throw new IllegalArgumentException(workload.getQueriesFile() + " has no queries");
        }
    }

    @Override
    public List<Workload.CollectionLine> listCollections() {
        return workload.readCollections();
    }

    @Override
    public Workload.QueryLine readQuery() {
        return queries.readRecord();
    }

    @Override
    public Workload.WriteLine readWrite() {
        return writes.readRecord();
    }

    int getCompletedWritePassCount() {
        return (int) writes.getPassCount();
    }

    @Override
    public double getWritesPerQuery() {
        return (double) writes.getRecordCount() / queries.getRecordCount();
    }

    @Override
    public double getPassCount() {
        return queries.getPassCount();
    }

    @Override
    public void close() {
        queries.close();
        writes.close();
    }
}
