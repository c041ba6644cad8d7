package io.tidemark.verifier.reference;

import io.tidemark.verifier.reference.ReferenceToken.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The rules of revision 2 for leading zeros, units, versions and phone numbers, one pass a rule. */
final class ReferenceNumerals {
    private static final Pattern DIGITS = Pattern.compile("\\d+");
    private static final Pattern PADDED_NUMBER = Pattern.compile("([a-z]{0,6})0++(\\d+)");
    private static final Pattern SIGNIFICANT_ZEROS =
            Pattern.compile("(?<=\\d[.,])|(?<=\\d[-/:])\\d\\d(?!\\d)|\\d\\d[-/:.]\\d");
    private static final Pattern NUMBER_WITH_SUFFIX = Pattern.compile("(\\d+)(\\D+)(\\d+)?");
    private static final Pattern UNIT = Pattern.compile("\\D{1,5}");
    private static final Pattern PREFIXED_NUMBER = Pattern.compile("([a-z]+)(\\d+)");
    private static final Pattern NEXT_GROUP = Pattern.compile("\\.\\d");
    private static final Pattern PLAIN_WORD = Pattern.compile("[^'#+]+");
    private static final String COUNTRY_CODE =
            "(?>[17]|2[07]|3[0-469]|4[013-9]|5[1-8]|6[0-6]|8[1246]|9[0-58]|[2-9]\\d\\d)";
    private static final Pattern INTERNATIONAL_PREFIX =
            Pattern.compile("\\+" + COUNTRY_CODE + "|\\+?(?:(?=\\d{11})00" + COUNTRY_CODE + "|(?=\\d{11}$)[178])");

    private final String folded;
    private final List<ReferenceToken> variants = new ArrayList<>();

    private ReferenceNumerals(String folded) {
        this.folded = folded;
    }

    /** @param groupedNumbers the variants of the numbers that are written in groups */
    static List<ReferenceToken> findVariants(
            String folded, List<ReferenceToken> spacedWords, List<ReferenceToken> groupedNumbers) {
        ReferenceNumerals numerals = new ReferenceNumerals(folded);
        List<ReferenceToken> words = spacedWords.stream()
                .filter(word -> PLAIN_WORD
                        .matcher(folded)
                        .region(word.start(), word.end())
                        .matches())
                .toList();
        for (int index = 0; index < words.size(); index++) {
            ReferenceToken word = words.get(index);
            numerals.trimZeros(word);
            numerals.splitSuffix(word);
            numerals.splitVersion(words.subList(index, Math.min(words.size(), index + 4)));
            if (DIGITS.matcher(word.term()).matches()) {
                numerals.addNationalNumber(word, /* isGrouped= */ false);
                if (index + 1 < words.size()) {
                    numerals.joinUnit(word, words.get(index + 1));
                }
            }
        }
        groupedNumbers.forEach(number -> numerals.addNationalNumber(number, /* isGrouped= */ true));
        return numerals.variants;
    }

    private void trimZeros(ReferenceToken word) {
        Matcher padded = PADDED_NUMBER.matcher(word.term());
        if (!padded.matches()) {
            return;
        }
        if (!padded.group(1).isEmpty()) {
            addVariant(Kind.DOCUMENT_VARIANT, padded.group(2), word, word);
        } else if (ReferenceMultilingualTokenizer.matchesAt(SIGNIFICANT_ZEROS, folded, word.start())) {
            return;
        }
        addVariant(Kind.VARIANT, padded.group(1) + padded.group(2), word, word);
    }

    private void splitSuffix(ReferenceToken word) {
        Matcher parts = NUMBER_WITH_SUFFIX.matcher(word.term());
        if (parts.matches()) {
            addParts(parts, word, word);
        }
    }

    private void joinUnit(ReferenceToken number, ReferenceToken next) {
        if (next.start() == number.end() + 1
                && folded.charAt(number.end()) == ' '
                && UNIT.matcher(next.term()).matches()) {
            addVariant(Kind.MINOR_VARIANT, number.term() + next.term(), number, next);
        }
    }

    private void splitVersion(List<ReferenceToken> words) {
        ReferenceToken first = words.getFirst();
        Matcher parts = PREFIXED_NUMBER.matcher(first.term());
        if (!parts.matches()) {
            return;
        }
        if (parts.group(1).equals("v") && !precedesGroup(first)) {
            addParts(parts, first, first);
        }
        for (int index = 1;
                index < words.size()
                        && precedesGroup(words.get(index - 1))
                        && words.get(index).start() == words.get(index - 1).end() + 1;
                index++) {
            ReferenceToken last = words.get(index);
            if (index == 1) {
                addParts(parts, first, last);
            }
            addVariant(
                    parts.group(1).matches("v(er(sion)?)?") ? Kind.VARIANT : Kind.DOCUMENT_VARIANT,
                    folded.substring(first.start() + parts.end(1), last.end()),
                    first,
                    last);
        }
    }

    private boolean precedesGroup(ReferenceToken word) {
        return ReferenceMultilingualTokenizer.matchesAt(NEXT_GROUP, folded, word.end());
    }

    private void addNationalNumber(ReferenceToken number, boolean isGrouped) {
        int plusLength =
                folded.startsWith("+(", number.start() - 2) ? 2 : folded.startsWith("+", number.start() - 1) ? 1 : 0;
        String dialed = (plusLength > 0 ? "+" : "") + number.term();
        Matcher prefix = INTERNATIONAL_PREFIX.matcher(dialed);
        boolean hasPrefix = prefix.lookingAt();
        String national = (hasPrefix ? dialed.substring(prefix.end()) : number.term()).replaceFirst("^0+", "");
        if ((hasPrefix || isGrouped) && national.length() >= 7 && !national.equals(number.term())) {
            variants.add(new ReferenceToken(Kind.VARIANT, national, number.start() - plusLength, number.end()));
        }
    }

    private void addParts(Matcher parts, ReferenceToken first, ReferenceToken last) {
        for (int group = 1; group <= parts.groupCount() && parts.group(group) != null; group++) {
            addVariant(Kind.DOCUMENT_VARIANT, parts.group(group), first, last);
        }
    }

    private void addVariant(Kind kind, String term, ReferenceToken first, ReferenceToken last) {
        variants.add(new ReferenceToken(kind, term, first.start(), last.end()));
    }
}
