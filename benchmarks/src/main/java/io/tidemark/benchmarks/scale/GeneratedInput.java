package io.tidemark.benchmarks.scale;

import io.tidemark.benchmarks.workload.Shard;
import io.tidemark.benchmarks.workload.StreamedWorkload;
import io.tidemark.cli.bulk.LoadInput;
import io.tidemark.cli.bulk.Shuffle;
import io.tidemark.client.Document;
import java.io.IOException;
import java.util.List;

/** The documents of a bulk load, of which each worker generates one shard. Any worker can generate that of a lost one. */
record GeneratedInput(StreamedWorkload.Corpus corpus, int workerCount) implements LoadInput {
    private static final int BATCH_DOCUMENT_COUNT = 2000;

    @Override
    public void readRows(int inputIndex, Shuffle shuffle) throws IOException, InterruptedException {
        List<StreamedWorkload.LoadBatch> batches = new StreamedWorkload(corpus, new Shard(inputIndex, workerCount), 0)
                .listLoadBatches(BATCH_DOCUMENT_COUNT);
        shuffle.getPool().runTasks(batches.size(), index -> {
            StreamedWorkload.LoadBatch batch = batches.get(index);
            try (Shuffle.RowWriter writer = shuffle.openWriter()) {
                for (Document document : batch.tenant().generateInitialTickets(batch.start(), batch.end())) {
                    writer.addDocument(0, document);
                }
            }
        });
    }

    @Override
    public long getFingerprint() {
        return corpus.toString().hashCode();
    }

    @Override
    public boolean canReadAllInputs() {
        return true;
    }
}
