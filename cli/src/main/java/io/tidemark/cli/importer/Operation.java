package io.tidemark.cli.importer;

import io.tidemark.client.Document;
import java.util.Objects;

/**
 * What one input row does to its id.
 *
 * @param document only its id and version matter in a delete
 */
public record Operation(Document document, boolean isDelete, String fileName, long lineNumber) {
    String formatLocation() {
        return fileName + ":" + lineNumber;
    }

    /** Returns a hash of the row's effect that is the same in every process. */
    int hashContent() {
        return Objects.hash(
                document.id(), document.text(), document.attributes(), document.version(), document.vector(), isDelete);
    }
}
