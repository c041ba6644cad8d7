package io.tidemark.cli.importer;

/** A prefix of an import's rows. {@code digest} shows whether a later run reads the same rows. */
public record InputPosition(long rowCount, long digest) {
    static final InputPosition START = new InputPosition(0, 0);

    InputPosition advancePast(Operation operation) {
        return new InputPosition(rowCount + 1, (digest ^ operation.hashContent()) * 0x9E3779B97F4A7C15L + 1);
    }
}
