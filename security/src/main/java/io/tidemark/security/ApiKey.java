package io.tidemark.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The stored form of an API key, without its secret.
 *
 * @param collectionPatterns collection names, or prefixes followed by {@code *}
 * @param secretHash SHA-256 in hexadecimal. A secret has 256 random bits, so a salt or a slow hash would add nothing.
 */
public record ApiKey(String name, Access access, List<String> collectionPatterns, String secretHash) {
    public static final String ALL_COLLECTIONS = "*";

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_.@-]{0,63}");
    private static final Pattern COLLECTION_PATTERN = Pattern.compile("\\*|[A-Za-z0-9_][A-Za-z0-9_.-]{0,127}\\*?");
    private static final Pattern SECRET_HASH = Pattern.compile("[0-9a-f]{64}");
    private static final String SECRET_PREFIX = "tmk_";
    private static final int SECRET_BYTES = 32;
    private static final int ID_LENGTH = 16;

    public ApiKey {
        collectionPatterns = List.copyOf(collectionPatterns);
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException("A key name must have 1 to 64 ASCII letters, digits, '_', '.', '@' or"
                    + " '-', and must start with a letter, a digit or '_', but is '" + name + "'");
        }
        if (collectionPatterns.isEmpty()
                || !collectionPatterns.stream().allMatch(COLLECTION_PATTERN.asMatchPredicate())) {
            throw new IllegalArgumentException(
                    "Collections must be names, or prefixes followed by '*', but are " + collectionPatterns);
        }
        if (access == Access.MONITOR && !collectionPatterns.contains(ALL_COLLECTIONS)) {
            throw new IllegalArgumentException("A monitor key sees the whole cluster, so its collections must be '*'");
        }
        if (!SECRET_HASH.matcher(secretHash).matches()) {
            throw new IllegalArgumentException("A key's hash must have 64 hexadecimal digits");
        }
    }

    public static String generateSecret() {
        byte[] bytes = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(bytes);
        return SECRET_PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }

    public static String hashSecret(String secret) {
        return Hashing.sha256().hashString(secret, UTF_8).toString();
    }

    static ApiKey parseLine(String line) {
        List<String> fields = Splitter.onPattern("\\s+").splitToList(line);
        if (fields.size() != 4) {
            throw new IllegalArgumentException("Expected NAME ACCESS COLLECTIONS HASH");
        }
        return new ApiKey(
                fields.get(0),
                Access.parseWireName(fields.get(1)),
                Splitter.on(',').splitToList(fields.get(2)),
                fields.get(3));
    }

    /** The hash is last, so that a truncated line is never a valid key. */
    String formatLine() {
        return String.join(" ", name, access.getWireName(), String.join(",", collectionPatterns), secretHash);
    }

    /** Differs from that of an earlier key with the same name. */
    public String getId() {
        return secretHash.substring(0, ID_LENGTH);
    }

    public boolean coversAllCollections() {
        return collectionPatterns.contains(ALL_COLLECTIONS);
    }

    public boolean coversCollection(String collectionName) {
        for (String pattern : collectionPatterns) {
            if (pattern.endsWith("*")
                    ? collectionName.regionMatches(0, pattern, 0, pattern.length() - 1)
                    : collectionName.equals(pattern)) {
                return true;
            }
        }
        return false;
    }
}
