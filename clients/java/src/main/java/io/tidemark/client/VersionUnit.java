package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The unit, since the Unix epoch, in which a collection's writers turn a date into a version. */
public enum VersionUnit {
    MILLISECONDS,
    MICROSECONDS;

    @JsonValue
    public String getJsonName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
