package io.tidemark.verifier.reference;

import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The Porter stemmer as rule tables, with the three departures of its author's published code: {@code bli} replaces
 * {@code abli}, {@code logi} becomes {@code log}, and words of one or two letters are unchanged.
 */
final class ReferenceStemmer {
    private static final Map<String, String> STEP_1A = parseRules("sses>ss ies>i ss>ss s>");
    private static final Map<String, String> STEP_2 = parseRules("""
            ational>ate tional>tion enci>ence anci>ance izer>ize bli>ble alli>al entli>ent eli>e ousli>ous ization>ize
            ation>ate ator>ate alism>al iveness>ive fulness>ful ousness>ous aliti>al iviti>ive biliti>ble logi>log""");
    private static final Map<String, String> STEP_3 =
            parseRules("icate>ic ative> alize>al iciti>ic ical>ic ful> ness>");
    private static final Map<String, String> STEP_4 = parseRules(
            "al> ance> ence> er> ic> able> ible> ant> ement> ment> ent> ion> ou> ism> ate> iti> ous> ive> ize>");

    private ReferenceStemmer() {}

    /** Returns {@code token} itself unless it consists of lowercase ASCII letters. */
    static String stemToken(String token) {
        if (token.length() <= 2 || !token.chars().allMatch(character -> character >= 'a' && character <= 'z')) {
            return token;
        }
        String word = removeVerbEnding(applyLongestRule(token, STEP_1A, 0));
        if (word.endsWith("y") && hasVowel(removeLast(word, 1))) {
            word = removeLast(word, 1) + "i";
        }
        word = applyLongestRule(applyLongestRule(word, STEP_2, 1), STEP_3, 1);
        if (!word.endsWith("ion") || word.endsWith("sion") || word.endsWith("tion")) {
            word = applyLongestRule(word, STEP_4, 2);
        }
        if (word.endsWith("e")) {
            String stem = removeLast(word, 1);
            word = computeMeasure(stem) > (endsInShortSyllable(stem) ? 1 : 0) ? stem : word;
        }
        return word.endsWith("ll") && computeMeasure(word) > 1 ? removeLast(word, 1) : word;
    }

    private static String removeVerbEnding(String word) {
        if (word.endsWith("eed")) {
            return computeMeasure(removeLast(word, 3)) > 0 ? removeLast(word, 1) : word;
        }
        String stem = word.endsWith("ed") ? removeLast(word, 2) : word.endsWith("ing") ? removeLast(word, 3) : "";
        if (!hasVowel(stem)) {
            return word;
        }
        if (stem.matches(".*(.)\\1") && classifyLetters(stem).endsWith("c")) {
            return stem.matches(".*[lsz]") ? stem : removeLast(stem, 1);
        }
        return stem.matches(".*(at|bl|iz)") || (computeMeasure(stem) == 1 && endsInShortSyllable(stem))
                ? stem + "e"
                : stem;
    }

    private static String applyLongestRule(String word, Map<String, String> rules, int minMeasure) {
        for (int start = 0; start < word.length(); start++) {
            String replacement = rules.get(word.substring(start));
            if (replacement != null) {
                String stem = word.substring(0, start);
                return computeMeasure(stem) >= minMeasure ? stem + replacement : word;
            }
        }
        return word;
    }

    /** Returns {@code v} for each vowel and {@code c} for each consonant. */
    private static String classifyLetters(String word) {
        StringBuilder classes = new StringBuilder();
        boolean followsConsonant = false;
        for (int index = 0; index < word.length(); index++) {
            boolean isVowel =
                    "aeiou".indexOf(word.charAt(index)) >= 0 || (word.charAt(index) == 'y' && followsConsonant);
            classes.append(isVowel ? 'v' : 'c');
            followsConsonant = !isVowel;
        }
        return classes.toString();
    }

    /** Counts the vowels that a consonant follows. */
    private static int computeMeasure(String stem) {
        return (stem.length() - classifyLetters(stem).replace("vc", "").length()) / 2;
    }

    private static boolean hasVowel(String stem) {
        return classifyLetters(stem).contains("v");
    }

    private static boolean endsInShortSyllable(String stem) {
        return classifyLetters(stem).endsWith("cvc") && !stem.matches(".*[wxy]");
    }

    private static String removeLast(String word, int letterCount) {
        return word.substring(0, word.length() - letterCount);
    }

    private static Map<String, String> parseRules(String rules) {
        return Arrays.stream(rules.split("\\s+", -1))
                .map(rule -> rule.split(">", -1))
                .collect(Collectors.toMap(parts -> parts[0], parts -> parts[1]));
    }
}
