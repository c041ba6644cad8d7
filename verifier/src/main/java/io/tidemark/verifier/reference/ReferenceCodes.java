package io.tidemark.verifier.reference;

import io.tidemark.verifier.reference.ReferenceToken.Kind;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** The multilingual analyzer's rules for IBANs and other codes in groups, as regular expressions over folded text. */
final class ReferenceCodes {
    private static final String START = "(?<![a-z\\d])";
    private static final String END = "(?![a-z\\d])";
    private static final String CODE_GROUP = "(?=[a-z]{0,5}\\d)[a-z\\d]{1,6}" + END;
    private static final Pattern CODE = Pattern.compile(START + CODE_GROUP + "(?: " + CODE_GROUP + ")++");
    private static final Pattern COUNTRY_BEFORE = Pattern.compile("(?<=" + START + "[a-z]{2} )");
    private static final Pattern COUNTRY_AFTER = Pattern.compile(" [a-z]{2}" + END);
    /** A lookahead, because two matches can overlap. */
    private static final Pattern IBAN = Pattern.compile(START + "(?=([a-z]{2}\\d\\d"
            + "(?=(?: (?![a-z]{2}\\d\\d)[a-z][a-z\\d]{3})*+ \\d[a-z\\d]{3}" + END + ")"
            + "(?: [a-z\\d]{4}){2,7} [a-z\\d]{1,4}" + END + "))");

    private final String folded;
    private final Set<ReferenceToken> variants = new LinkedHashSet<>();

    private ReferenceCodes(String folded) {
        this.folded = folded;
    }

    static Set<ReferenceToken> findCodes(String folded, List<ReferenceToken> words) {
        ReferenceCodes codes = new ReferenceCodes(folded);
        IBAN.matcher(folded).results().forEach(codes::addIbanVariants);
        CODE.matcher(folded)
                .results()
                .filter(code -> words.stream()
                        .anyMatch(word -> word.start() >= code.start()
                                && word.start() < code.end()
                                && word.term().matches("\\d.*")))
                .forEach(codes::addCodeVariants);
        return codes.variants;
    }

    private void addIbanVariants(MatchResult iban) {
        String[] groups = iban.group(1).split(" ", -1);
        for (int last = 3; last < groups.length; last++) {
            if (groups[last].matches(".*\\d.*")) {
                addVariant(iban.start(), iban.start() + 5 * last + groups[last].length());
            }
        }
    }

    private void addCodeVariants(MatchResult code) {
        List<String> groups = List.of(code.group().split(" ", -1));
        for (int count = groups.size() - 1; count <= groups.size() && groups.size() <= 10; count++) {
            String range = String.join(" ", groups.subList(0, count));
            int end = code.start() + range.length();
            boolean isLong = count >= 3 && range.replace(" ", "").length() >= 9;
            if (range.matches(isLong ? ".*[a-z].*" : "\\w*[a-z]\\w* \\w*[a-z]\\w*")) {
                addVariant(code.start(), end);
            }
            if (isLong && ReferenceMultilingualTokenizer.matchesAt(COUNTRY_BEFORE, folded, code.start())) {
                addVariant(code.start() - 3, end);
                if (ReferenceMultilingualTokenizer.matchesAt(COUNTRY_AFTER, folded, end)) {
                    addVariant(code.start() - 3, end + 3);
                }
            }
        }
    }

    private void addVariant(int start, int end) {
        variants.add(
                new ReferenceToken(Kind.VARIANT, folded.substring(start, end).replace(" ", ""), start, end));
    }
}
