package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** How a collection turns text into keyword tokens. */
public enum Analyzer {
    /** Runs of letters and digits, without variants. */
    STANDARD,
    /** Applies the Porter stemmer to the standard tokens. */
    ENGLISH,
    /** The default. Also matches words that are typed without their marks or punctuation. */
    MULTILINGUAL,
    /** Applies the Porter stemmer to the multilingual tokens. */
    MULTILINGUAL_ENGLISH;

    @JsonValue
    public String getJsonName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
