package io.tidemark.api;

import java.security.SecureRandom;
import java.util.HexFormat;

/**
 * The names of hidden collections: the name that the collection is built for, '~' and 16 random hexadecimal digits. No
 * user's name has a '~', and no hidden name is used twice.
 */
public final class CollectionNames {
    public static final String HIDDEN_SUFFIX_PATTERN = "~[0-9a-f]{16}";

    private static final char SEPARATOR = '~';

    private CollectionNames() {}

    public static String createHiddenName(String baseName) {
        return createHiddenName(baseName, new SecureRandom().nextLong());
    }

    /** The workers of a bulk load derive {@code suffix} from the load's id, and so find one collection. */
    public static String createHiddenName(String baseName, long suffix) {
        return baseName + SEPARATOR + HexFormat.of().toHexDigits(suffix);
    }

    public static boolean isHidden(String name) {
        return name.indexOf(SEPARATOR) >= 0;
    }

    /** Returns the name that a hidden collection is built for, and any other name unchanged. */
    public static String getBaseName(String name) {
        int separatorIndex = name.indexOf(SEPARATOR);
        return separatorIndex < 0 ? name : name.substring(0, separatorIndex);
    }
}
