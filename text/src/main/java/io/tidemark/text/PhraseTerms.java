package io.tidemark.text;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.text.FoldedCharacter.Kind;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The conditions on indexed tokens that select the documents whose text {@link PhraseMatcher} must check for one phrase.
 *
 * @param requirements every document with the phrase satisfies all of them
 * @param pairedCharacters for each, a document with the phrase also has a token that starts with it, or a pair that ends with it
 * @param isSufficient whether a document that satisfies both lists and has none of {@code ambiguousTerms} has the phrase
 */
public record PhraseTerms(
        List<Requirement> requirements,
        List<ByteString> pairedCharacters,
        boolean isSufficient,
        List<ByteString> ambiguousTerms) {
    /** Holds for a document with {@code term}, or with a token that starts with {@code prefix} if that is not empty. */
    public record Requirement(ByteString term, ByteString prefix) {}

    /** {@code units} is a result of {@link PhraseUnits#listUnits}. */
    public static PhraseTerms fromUnits(AnalyzerKind analyzer, List<ByteString> units) {
        Map<String, String> prefixesByTerm = new LinkedHashMap<>();
        Set<String> pairedCharacters = new LinkedHashSet<>();
        int previous = ' ';
        for (ByteString unit : units) {
            String text = unit.toStringUtf8();
            int current = text.codePointAt(0);
            if (PhraseUnits.hasBoundaries(analyzer, previous) && PhraseUnits.hasBoundaries(analyzer, current)) {
                prefixesByTerm.put(Character.toString(previous) + text, "");
                pairedCharacters.remove(Character.toString(previous));
            } else if (isIndexedOnlyInPairs(analyzer, previous) && isIndexedOnlyInPairs(analyzer, current)) {
                // A document with a separator between the two has a run that starts with the second.
                prefixesByTerm.put(Character.toString(previous) + text, text);
            } else if (isIndexedOnlyInPairs(analyzer, current) && !isMark(current)) {
                pairedCharacters.add(Character.toString(current));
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
        boolean isSufficient = units.size() == 1 && !(requirements.isEmpty() && pairedCharacters.isEmpty());
        return new PhraseTerms(
                requirements,
                pairedCharacters.stream().map(ByteString::copyFromUtf8).toList(),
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
