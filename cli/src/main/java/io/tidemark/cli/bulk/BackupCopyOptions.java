package io.tidemark.cli.bulk;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A picocli mixin for the copy of loaded segments that a {@link LoadCopier} writes. */
public final class BackupCopyOptions {
    @Option(
            names = "--backup-location",
            paramLabel = "LOCATION",
            description = "The indexers' backup_location, if it has another path here. It gets a copy of loaded rows.")
    @Nullable
    String location;

    @Option(
            names = "--no-backup-copy",
            description = "Writes no such copy. No repair can then rebuild the loaded rows until the next backup.")
    boolean isDisabled;
}
