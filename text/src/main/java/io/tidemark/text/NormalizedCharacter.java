package io.tidemark.text;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UProperty;
import com.ibm.icu.text.Normalizer2;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * The standard analyzer's normalization of one UTF-16 character by itself. Most text is the concatenation of these, and then
 * needs one pass instead of four. Immutable.
 */
final class NormalizedCharacter {
    // Both are above every combining class, and are compared with one.
    private static final int ACCEPTS_NO_MARK = 256;
    private static final int FOLLOWS_ANYTHING = 256;

    private static final int FOLLOWS_NOTHING = -1;
    private static final int QUICK_CHECK_YES = 1;

    /** Filled on demand without a lock: an instance has only final fields. */
    private static final @Nullable NormalizedCharacter[] TABLE = new NormalizedCharacter[Character.MAX_VALUE + 1];

    private final char[] characters;

    /** The character does not interact with a predecessor whose {@link #trailingClass} is at most this. */
    private final int leadingClass;

    private final int trailingClass;

    private NormalizedCharacter(char character) {
        String normalized = UnicodeTokenizer.normalizeInPasses(String.valueOf(character));
        String decomposed = Normalizer2.getNFDInstance().normalize(normalized);
        characters = normalized.toCharArray();
        if (Character.isSurrogate(character)) {
            leadingClass = FOLLOWS_NOTHING;
        } else if (normalized.isEmpty() || UnicodeTokenizer.hasBoundaryBefore(character)) {
            leadingClass = FOLLOWS_ANYTHING;
        } else {
            boolean canCompose = decomposed
                    .codePoints()
                    .anyMatch(
                            part -> UCharacter.getIntPropertyValue(part, UProperty.NFC_QUICK_CHECK) != QUICK_CHECK_YES);
            leadingClass = canCompose ? FOLLOWS_NOTHING : UCharacter.getCombiningClass(decomposed.codePointAt(0));
        }
        // A Latin letter loses the marks that follow it.
        trailingClass = decomposed.isEmpty() || decomposed.codePoints().anyMatch(UnicodeTokenizer::isLatinLetter)
                ? ACCEPTS_NO_MARK
                : UCharacter.getCombiningClass(decomposed.codePointBefore(decomposed.length()));
    }

    /** Returns the result of {@link UnicodeTokenizer#normalizeInPasses}, or null if neighbours in {@code text} may interact. */
    static @Nullable String tryNormalizeText(String text) {
        char[] output = new char[text.length()];
        int length = 0;
        int previousClass = 0;
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            NormalizedCharacter next = TABLE[character];
            if (next == null) {
                next = new NormalizedCharacter(character);
                TABLE[character] = next;
            }
            if (next.leadingClass < previousClass && (next.leadingClass != 0 || previousClass == ACCEPTS_NO_MARK)) {
                return null;
            }
            if (next.characters.length == 1) {
                output[length++] = next.characters[0];
                previousClass = next.trailingClass;
            } else if (next.characters.length > 1) {
                output = ArrayUtil.grow(output, length + next.characters.length + text.length() - index);
                System.arraycopy(next.characters, 0, output, length, next.characters.length);
                length += next.characters.length;
                previousClass = next.trailingClass;
            }
        }
        return new String(output, 0, length);
    }
}
