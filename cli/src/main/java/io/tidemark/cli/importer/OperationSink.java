package io.tidemark.cli.importer;

import io.tidemark.client.CollectionSettings;

/** Receives the content of input files, in order. */
public interface OperationSink {
    void addOperation(Operation operation);

    /** Receives the settings of an export file, before its operations. */
    default void requireSettings(String fileName, CollectionSettings settings) {}
}
