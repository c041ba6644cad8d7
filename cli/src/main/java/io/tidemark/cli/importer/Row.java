package io.tidemark.cli.importer;

import java.util.Map;
import tools.jackson.databind.JsonNode;

/** One CSV record or JSON object. An empty CSV cell is a null node. */
record Row(String fileName, long lineNumber, Map<String, JsonNode> fields) {
    String formatLocation() {
        return fileName + ":" + lineNumber;
    }
}
