package io.tidemark.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.AnalyzerKind;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Distinguishes two words that an apostrophe contracts, as in "I'd" and "l'une", from one word with an apostrophe, as in "O'Brien". */
final class Contractions {
    private static final Set<String> HOSTS =
            Set.of("i you he she it we they who what where how that there here let".split(" "));
    private static final Set<String> CLITICS = Set.of("d", "ll", "m", "re", "s", "ve");
    private static final Set<String> ELIDED_WORDS = Set.of("c", "d", "j", "l", "m", "n", "qu", "s", "t");
    /** Any other word after an elided one can be a name, as in "D'Souza". */
    private static final Set<String> FRENCH_FUNCTION_WORDS =
            Set.of("a ai as elle elles en es est il ils on ont un une y".split(" "));

    private Contractions() {}

    /** The two folded words span {@code start} to {@code end} of {@code text}. */
    static boolean isContraction(byte[] text, int start, int apostropheOffset, int end) {
        String first = new String(text, start, apostropheOffset - start, UTF_8);
        String second = new String(text, apostropheOffset + 1, end - apostropheOffset - 1, UTF_8);
        return (ELIDED_WORDS.contains(first) && FRENCH_FUNCTION_WORDS.contains(second))
                || (HOSTS.contains(first) && CLITICS.contains(second));
    }

    /** Returns the indexed first word of each contraction that {@code analyzer} can index as {@code term}. */
    static List<ByteString> listFirstWords(AnalyzerKind analyzer, ByteString term) {
        Stream<String> hosts = HOSTS.stream()
                .filter(host -> host.charAt(0) == term.byteAt(0)
                        && CLITICS.stream().anyMatch(clitic -> term.equals(stemWord(analyzer, host + clitic))));
        return Stream.concat(hosts, ELIDED_WORDS.stream().filter(term.toStringUtf8()::startsWith))
                .map(word -> stemWord(analyzer, word))
                .toList();
    }

    private static ByteString stemWord(AnalyzerKind analyzer, String word) {
        return Analyzer.stemToken(analyzer, ByteString.copyFromUtf8(word));
    }
}
