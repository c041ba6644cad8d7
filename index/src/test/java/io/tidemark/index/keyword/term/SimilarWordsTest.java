package io.tidemark.index.keyword.term;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.text.Analyzer;
import java.util.List;
import java.util.Random;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SimilarWordsTest {
    private static final List<String> HEADS =
            List.of("a se hop fil sky agr rel condit gener control possi analo commun bill stopp v2 счет".split(" "));
    private static final List<String> SUFFIXES =
            List.of(("s es ies sses ed eed ing ping y ly e l ational tional ency ancy izer bly ally ently ously"
                            + " ization ation ator alism iveness fulness ousness ality ivity bility logy icate ative alize icity ical ful ness"
                            + " al ance ence er ic able ible ant ement ment ent sion tion ism ate ity ous ive ize at iz")
                    .split(" "));

    @Test
    void patternsSelectTheStemOfEveryWordWithinTheLimit() {
        Random random = new Random(1);
        int checkedCount = 0;
        for (int iteration = 0; iteration < 1_500; iteration++) {
            StringBuilder word = new StringBuilder(HEADS.get(random.nextInt(HEADS.size())));
            random.ints(random.nextInt(4), 0, SUFFIXES.size()).forEach(index -> word.append(SUFFIXES.get(index)));
            String typo = editWord(editWord(word.toString(), random), random);
            if (new EditMatcher(typo, typo.length() >= 8 ? 2 : 1).matchesTerm(new BytesRef(word))) {
                ByteString stem = Analyzer.stemToken(AnalyzerKind.ENGLISH, ByteString.copyFromUtf8(word.toString()));
                assertThat(selectsTerm(typo, stem.toStringUtf8()))
                        .as("%s for %s", word, typo)
                        .isTrue();
                checkedCount++;
            }
        }
        assertThat(checkedCount).isGreaterThan(750);
    }

    @ParameterizedTest
    @CsvSource({
        "seetings, set, true",
        "seetings, need, true",
        "seetings, get, true",
        "seetings, be, false",
        "billng, bill, true",
        "billng, fill, false"
    })
    void patternsSelectOnlyPossibleStems(String word, String term, boolean expected) {
        assertThat(selectsTerm(word, term)).isEqualTo(expected);
    }

    private static boolean selectsTerm(String word, String term) {
        return new SimilarWords(AnalyzerKind.ENGLISH, word)
                .listPatterns().stream()
                        .anyMatch(pattern -> pattern.matcher().matchesTerm(new BytesRef(term))
                                && pattern.filter().test(ByteString.copyFromUtf8(term)));
    }

    private static String editWord(String word, Random random) {
        StringBuilder edited = new StringBuilder(word);
        int index = random.nextInt(word.length());
        char letter = (char) ('a' + random.nextInt(26));
        return switch (random.nextInt(word.length() > 1 ? 5 : 3)) {
            case 0 -> word;
            case 1 -> edited.insert(index, letter).toString();
            case 2 -> edited.deleteCharAt(index).insert(index, letter).toString();
            case 3 -> edited.deleteCharAt(index).toString();
            default ->
                edited.deleteCharAt(index)
                        .insert(Math.max(0, index - 1), word.charAt(index))
                        .toString();
        };
    }
}
