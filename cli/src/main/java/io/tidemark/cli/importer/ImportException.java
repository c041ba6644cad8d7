package io.tidemark.cli.importer;

/** A failure whose message names the input location, the cause and the fix. */
public final class ImportException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ImportException(String location, String message) {
        super(location + ": " + message);
    }

    boolean advisesOption() {
        return String.valueOf(getMessage()).contains(" --");
    }
}
