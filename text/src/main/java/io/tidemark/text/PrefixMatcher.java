package io.tidemark.text;

import com.google.protobuf.ByteString;
import io.tidemark.api.TextFields;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.TextConditions;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Matches a query's prefix against tokens before stemming. The index has only stems, and {@code cancel} does not start
 * with {@code cancellat}, so {@link #listCandidateStems} selects the documents whose text {@link #matchesText} checks.
 */
public final class PrefixMatcher {
    /** The suffixes of Porter's rules. */
    private static final List<String> SUFFIXES =
            List.of(("sses ies eed ed ing ational tional enci anci izer bli alli entli"
                            + " eli ousli ization ation ator alism iveness fulness ousness aliti iviti biliti logi icate ative"
                            + " alize iciti ical ful ness al ance ence er ic able ible ant ement ment ent sion tion ou ism ate"
                            + " iti ous ive ize")
                    .split(" "));

    /** Each is removed by a step of the stemmer, and so hides the letters before it from the earlier steps. */
    private static final List<String> ENDINGS = List.of("", "s", "ing", "ness", "ful", "al", "e");

    private final AnalyzerKind analyzer;
    private final byte[] prefix;

    /** Uses the analyzer and the prefix of {@code conditions}. An empty prefix matches nothing. */
    public PrefixMatcher(TextConditions conditions) {
        analyzer = conditions.getAnalyzer();
        prefix = conditions.getPrefix().toByteArray();
    }

    /** Returns the stems that do not start with the prefix, although a word with that stem can. */
    public List<ByteString> listCandidateStems() {
        if (!Analyzer.hasStemming(analyzer) || prefix.length == 0) {
            return List.of();
        }
        ByteString prefixBytes = ByteString.copyFrom(prefix);
        String prefixText = prefixBytes.toStringUtf8();
        Set<String> completions = new LinkedHashSet<>(List.of(""));
        for (String suffix : SUFFIXES) {
            for (int typedLength = 1; typedLength < suffix.length(); typedLength++) {
                if (prefixText.regionMatches(prefixText.length() - typedLength, suffix, 0, typedLength)) {
                    completions.add(suffix.substring(typedLength));
                }
            }
        }
        return completions.stream()
                .flatMap(completion -> ENDINGS.stream().map(ending -> prefixText + completion + ending))
                .map(word -> Analyzer.stemToken(analyzer, ByteString.copyFromUtf8(word)))
                .filter(stem -> !stem.startsWith(prefixBytes))
                .distinct()
                .toList();
    }

    /** Returns whether {@code storedText} has a token that starts with the prefix before stemming. */
    public boolean matchesText(ByteString storedText) {
        boolean[] isMatched = {false};
        Analyzer.splitText(
                analyzer,
                TextFields.joinFields(storedText),
                (_, buffer, offset, length, _, _) -> isMatched[0] |= matchesToken(buffer, offset, length));
        return isMatched[0];
    }

    boolean matchesToken(byte[] buffer, int offset, int length) {
        return prefix.length > 0
                && length >= prefix.length
                && Arrays.equals(prefix, 0, prefix.length, buffer, offset, offset + prefix.length);
    }
}
