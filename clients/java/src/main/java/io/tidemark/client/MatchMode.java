package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The documents that match in the keyword lane. */
public enum MatchMode {
    /** Those with any query token. */
    ANY,
    /** Those with every query token. */
    ALL,
    /** Those that pass the filter, phrases and exclusions. The query only scores them. */
    FILTER;

    @JsonValue
    public String getJsonName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
