package io.tidemark.broker.json;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.regex.Pattern;

/**
 * Recognizes the commands of release 0.5.0, which ignore text fields and {@code version_unit}. They do not name their release,
 * so only the exact bytes of their requests identify them. See journal/bugs/previous-release-exports-empty-texts.md.
 */
public final class LegacyCommands {
    /** The first write of its {@code import}. The clients of later releases add {@code commit_deadline_ts}. */
    private static final byte[] IMPORT_LEASE =
            "{\"upserts\":[],\"deletes\":[],\"timeout_ms\":10000}".getBytes(US_ASCII);

    /** The {@code export} of 0.6.0 sends it too, and ignores a {@code text} beside {@code texts}. */
    private static final Pattern EXPORT_SCAN =
            Pattern.compile("\\{\"snapshot_ts\":\\d+,\"limit\":5000,\"timeout_ms\":30000(,\"cursor\":\"[^\"]*\")?}");

    private LegacyCommands() {}

    public static boolean isImportLease(byte[] body) {
        return Arrays.equals(body, IMPORT_LEASE);
    }

    public static boolean isExportScan(byte[] body) {
        return EXPORT_SCAN.matcher(new String(body, US_ASCII)).matches();
    }
}
