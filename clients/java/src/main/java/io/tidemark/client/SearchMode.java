package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The lanes that rank a search. */
public enum SearchMode {
    HYBRID,
    KEYWORD,
    VECTOR;

    @JsonValue
    public String getJsonName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
