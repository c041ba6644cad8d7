package io.tidemark.text;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.text.FoldedCharacter.Kind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The conditions on indexed tokens that select the documents whose text {@link PhraseMatcher} must check for one phrase.
 *
 * @param requirements every document with the phrase satisfies all of them
 * @param isSufficient whether a document that satisfies {@code requirements} and has none of {@code ambiguousTerms} has the phrase
 */
public record PhraseTerms(List<Requirement> requirements, boolean isSufficient, List<ByteString> ambiguousTerms) {
    /** Holds for a document with {@code term}, or with a token that starts with {@code prefix} if that is not empty. */
    public record Requirement(ByteString term, ByteString prefix) {}

    /** {@code units} is a result of {@link PhraseUnits#listUnits}. */
    public static PhraseTerms fromUnits(AnalyzerKind analyzer, List<ByteString> units) {
        Map<String, String> prefixesByTerm = new LinkedHashMap<>();
        int previous = ' ';
        for (ByteString unit : units) {
            String text = unit.toStringUtf8();
            int current = text.codePointAt(0);
            if (PhraseUnits.hasBoundaries(analyzer, previous) && PhraseUnits.hasBoundaries(analyzer, current)) {
                prefixesByTerm.put(Character.toString(previous) + text, "");
            } else if (isIndexedOnlyInPairs(analyzer, previous) && isIndexedOnlyInPairs(analyzer, current)) {
                // A document with a separator between the two has a run that starts with the second.
                prefixesByTerm.put(Character.toString(previous) + text, text);
            }
            if (current != ' ' && !isIndexedOnlyInPairs(analyzer, current) && !isMark(current)) {
                prefixesByTerm.put(text, "");
            }
            previous = current;
        }
        List<Requirement> requirements = prefixesByTerm.entrySet().stream()
                .map(entry -> new Requirement(
                        ByteString.copyFromUtf8(entry.getKey()), ByteString.copyFromUtf8(entry.getValue())))
                .toList();
        boolean isSufficient = units.size() == 1 && !requirements.isEmpty();
        return new PhraseTerms(
                requirements,
                isSufficient,
                isSufficient && Analyzer.isMultilingual(analyzer)
                        ? Contractions.listFirstWords(analyzer, units.getFirst())
                        : List.of());
    }

    private static boolean isIndexedOnlyInPairs(AnalyzerKind analyzer, int codePoint) {
        return PhraseUnits.isUnspaced(analyzer, codePoint)
                && !(Analyzer.isMultilingual(analyzer)
                        && FoldedCharacter.TEXT_START.foldNext(codePoint).kind == Kind.CJK);
    }

    /** A mark belongs to the run before it, whatever its own script. */
    private static boolean isMark(int codePoint) {
        return codePoint > Byte.MAX_VALUE && UnicodeTokenizer.MARKS.contains(codePoint);
    }
}
