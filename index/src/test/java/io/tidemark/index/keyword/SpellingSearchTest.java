package io.tidemark.index.keyword;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.SpellingRequest;
import io.tidemark.api.proto.StatisticsRequest;
import io.tidemark.api.proto.WordCounts;
import io.tidemark.index.spi.FakeRows;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.spi.PartitionSources.Source;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpellingSearchTest {
    private static final int TERMS_PER_ROW = 100;
    /** The first of several hundred letters without case. */
    private static final int FIRST_LETTER = 0x1401;

    @Test
    void correctionOfAWordKeepsNoHashOnTheHeap() throws IOException {
        List<String> hashes = IntStream.range(0, 200_000)
                .mapToObj(index -> Hashing.sha256().hashInt(index).toString())
                .toList();
        Source<KeywordIndex> segment =
                writeSegment(Stream.concat(hashes.stream(), Stream.of("refund")).toList());
        long initialBytes = LiveHeap.measureBytes();
        assertThat(listCandidates(segment, 1, "refnud")).containsExactly("refund");
        assertThat(LiveHeap.measureBytes() - initialBytes).isLessThan(4 << 20);
        assertThat(listCandidates(segment, 1, "z" + hashes.getLast().substring(1)))
                .containsExactly(hashes.getLast());
    }

    /** The terms fill several slices, and differ in their kinds: they have up to three digits, or 24 or 25 code points. */
    @ParameterizedTest
    @ValueSource(strings = {"refund", "refun1", "refu12", "abcdefghijklmnopqrstuv"})
    void findsEveryTermOfALargeDictionary(String prefix) throws IOException {
        List<String> terms = new ArrayList<>(listTwoLetterTerms(prefix, 300));
        terms.addAll(List.of(prefix + "12", prefix + "7", prefix + "yzq", prefix + "y1z"));
        Source<KeywordIndex> segment = writeSegment(terms);
        assertThat(listCandidates(segment, 1, prefix + "yz"))
                .isEqualTo(terms.stream().sorted().toList());
    }

    @Test
    void refusesTooManyCandidatesOfLiveDocumentsInAllWords() throws IOException {
        List<String> terms = listTwoLetterTerms("refund", 250);
        for (Source<KeywordIndex> source : List.of(createHead(terms), writeSegment(terms))) {
            assertThat(listCandidates(source, 1, "refundyz")).hasSameSizeAs(terms);
            assertThatThrownBy(() -> listCandidates(source, 1, "refundyz", "refundzy"))
                    .isInstanceOfSatisfying(
                            TidemarkException.class,
                            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST))
                    .hasMessageContaining("'typos'");
            assertThat(listCandidates(source, 2, "refundyz", "refundzy")).hasSize(2 * TERMS_PER_ROW);
        }
    }

    private static List<String> listTwoLetterTerms(String prefix, int letterCount) {
        return IntStream.range(0, letterCount * letterCount)
                .mapToObj(index -> prefix
                        + (char) (FIRST_LETTER + index / letterCount)
                        + (char) (FIRST_LETTER + index % letterCount))
                .toList();
    }

    /** All rows but the first end at timestamp 2. */
    private static Source<KeywordIndex> createHead(List<String> terms) {
        List<Version> versions = new ArrayList<>();
        for (List<String> row : Lists.partition(terms, TERMS_PER_ROW)) {
            versions.add(new Version(
                    1,
                    ByteString.copyFromUtf8("t-" + versions.size()),
                    String.join(" ", row),
                    0,
                    1,
                    versions.isEmpty() ? Long.MAX_VALUE : 2));
        }
        FakeRows rows = new FakeRows(versions, true);
        IndexComponent.Head<KeywordIndex> head = KeywordComponent.INSTANCE.createHead(rows);
        for (Version version : versions) {
            head.appendRow(
                    1,
                    Operation.newBuilder()
                            .setAnalyzer(AnalyzerKind.MULTILINGUAL)
                            .setText(ByteString.copyFromUtf8(version.text()))
                            .build());
        }
        return new Source<>(rows, head.getIndex());
    }

    private static Source<KeywordIndex> writeSegment(List<String> terms) throws IOException {
        return KeywordSources.writeSegment(List.of(createHead(terms)), _ -> true);
    }

    private static List<String> listCandidates(Source<KeywordIndex> source, long snapshotTs, String... words) {
        StatisticsRequest.Builder request = StatisticsRequest.newBuilder();
        SpellingRequest.Builder spelling = request.getSpellingBuilder()
                .setAnalyzer(AnalyzerKind.MULTILINGUAL)
                .setListsCandidates(true);
        for (String word : words) {
            spelling.addWordsBuilder().setText(ByteString.copyFromUtf8(word)).addTermIndexes(request.getTermsCount());
            request.addTerms(ByteString.copyFromUtf8(word));
        }
        List<WordCounts> counts = SpellingSearch.countWords(
                List.of(new PartitionSources<>(List.of(source))), 1, snapshotTs, request.build(), () -> false);
        assertThat(counts.stream()
                        .flatMap(word -> word.getDocumentCountsList().stream())
                        .distinct())
                .containsExactly(1L);
        return counts.stream()
                .flatMap(word -> word.getCandidatesList().stream())
                .map(ByteString::toStringUtf8)
                .toList();
    }
}
