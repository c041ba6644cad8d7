package io.tidemark.security;

import java.util.Arrays;
import java.util.Locale;

/** What an API key may do in its collections. Each level includes the ones before it. */
public enum Access {
    /** Status and metrics, but no documents. */
    MONITOR,
    READ,
    WRITE,
    ADMIN;

    public static Access parseWireName(String wireName) {
        return Arrays.stream(values())
                .filter(access -> access.getWireName().equals(wireName))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "The access level must be monitor, read, write or admin, but is '" + wireName + "'"));
    }

    public String getWireName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public boolean includesAccess(Access other) {
        return compareTo(other) >= 0;
    }
}
