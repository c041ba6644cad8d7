package io.tidemark.cli.recovery;

import io.tidemark.api.proto.Collection;
import io.tidemark.cli.bulk.BackupCopyOptions;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A picocli mixin with the options that say what {@code recover} restores, and how. */
public final class RecoveryOptions {
    @Option(names = "--collection", paramLabel = "NAME", description = "Repeatable. Default: all collections.")
    Set<String> collectionNames = new TreeSet<>();

    @Option(names = "--as", paramLabel = "NEW", description = "Restores the one --collection under this name.")
    @Nullable
    String newName;

    @Option(names = "--replace", description = "Replaces a collection that exists, and discards its later writes.")
    boolean replaces;

    @Option(
            names = "--salvage",
            description = "Restores what remains of a collection with lost objects, and reports the rest.")
    boolean salvages;

    @Option(
            names = "--report-directory",
            paramLabel = "DIR",
            description = "Gets the files of --salvage. Default: the working directory.")
    Path reportDirectory = Path.of("").toAbsolutePath();

    @Option(
            names = "--catalog",
            paramLabel = "KEY",
            description = "The checkpoint object to read. Default: the newest.")
    @Nullable
    String checkpointKey;

    @Option(
            names = "--snapshot-ts",
            paramLabel = "TS",
            description = "Restores this snapshot, from the newest checkpoint that has it.")
    @Nullable
    Long snapshotTs;

    @Option(
            names = "--latest",
            description = "Also restores write requests that only some partitions have flushed, in part.")
    boolean isLatest;

    @Option(
            names = "--temporary-directory",
            paramLabel = "DIR",
            description = "Holds one partition's rows and text at a time. Default: ${DEFAULT-VALUE}.")
    Path temporaryDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Mixin
    BackupCopyOptions backupCopyOptions = new BackupCopyOptions();

    String getTargetName(Collection collection) {
        return newName == null ? collection.getName() : newName;
    }

    /** Returns why the options do not fit together, or null. */
    public @Nullable String findConflict() {
        if (newName != null && collectionNames.size() != 1) {
            return "--as needs exactly one --collection, but there are " + collectionNames.size();
        }
        return isLatest && snapshotTs != null ? "--latest and --snapshot-ts exclude each other" : null;
    }
}
