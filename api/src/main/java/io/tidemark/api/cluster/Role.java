package io.tidemark.api.cluster;

import java.util.Arrays;
import java.util.Locale;

/** A job that a node performs. */
public enum Role {
    CONTROLLER,
    LOG,
    INDEXER,
    KEYWORD_READER,
    VECTOR_READER,
    BROKER;

    public static Role parseWireName(String wireName) {
        return Arrays.stream(values())
                .filter(role -> role.getWireName().equals(wireName))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("Unknown role '" + wireName + "'; expected one of "
                        + Arrays.stream(values()).map(Role::getWireName).toList()));
    }

    public String getWireName() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
