package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** How a collection turns text into keyword tokens. */
public enum Analyzer {
    STANDARD,
    /** Applies the Porter stemmer to the standard tokens. */
    ENGLISH;

    @JsonValue
    public String getJsonName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
