package io.tidemark.broker.search;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.SpellingRequest;
import io.tidemark.api.proto.StatisticsRequest;
import io.tidemark.api.proto.WordCounts;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Finds the corrections of a search with {@code typos}. They depend only on the request and the snapshot, so every page finds the same. */
record TypoCorrector(SnapshotRead read, SearchRequest request) {
    /** Each absent word costs a scan of every vocabulary, so those after this number stay as they are. */
    private static final int MAX_ABSENT_WORD_COUNT = 16;

    /** Blocks for one or two rounds, and returns the term that replaces each corrected word, in query order. */
    Map<ByteString, ByteString> findCorrections() {
        List<SpellingRequest.Word> words = read.parseQuery(request, request.parsedQuery()::listCorrectableWords);
        // A reader with a share of the partitions would otherwise list candidates for every rare word.
        if (words.size() > MAX_ABSENT_WORD_COUNT || !read.hasSingleKeywordReader()) {
            words = retainAbsentWords(words);
        }
        List<WordCounts> counts = countWords(words, /* listsCandidates= */ true);
        Map<ByteString, ByteString> corrections = new LinkedHashMap<>();
        for (int index = 0; index < words.size(); index++) {
            if (!counts.get(index).getIsPresent() && counts.get(index).getCandidatesCount() > 0) {
                corrections.put(words.get(index).getText(), selectCandidate(counts.get(index)));
            }
        }
        read.releaseResults();
        return corrections;
    }

    private List<SpellingRequest.Word> retainAbsentWords(List<SpellingRequest.Word> words) {
        List<WordCounts> counts = countWords(words, /* listsCandidates= */ false);
        return IntStream.range(0, words.size())
                .filter(index -> !counts.get(index).getIsPresent())
                .limit(MAX_ABSENT_WORD_COUNT)
                .mapToObj(words::get)
                .toList();
    }

    private List<WordCounts> countWords(List<SpellingRequest.Word> words, boolean listsCandidates) {
        if (words.isEmpty()) {
            return List.of();
        }
        SpellingRequest.Builder spelling = SpellingRequest.newBuilder()
                .addAllWords(words)
                .setAnalyzer(read.getCollection().getAnalyzer())
                .setListsCandidates(listsCandidates);
        if (request.filter() != null) {
            spelling.setFilter(request.filter());
        }
        StatisticsRequest.Builder statistics = StatisticsRequest.newBuilder()
                .addAllTerms(request.terms())
                .setTextFieldMask(request.textFieldMask())
                .setSpelling(spelling);
        return read.startQuery(
                        Lane.KEYWORD,
                        read.getPartitions(),
                        ReaderRequest.newBuilder().setStatistics(statistics))
                .awaitResult()
                .getWordCountsList();
    }

    private static ByteString selectCandidate(WordCounts counts) {
        Comparator<ByteString> byteOrder = ByteString.unsignedLexicographicalComparator();
        Map<ByteString, Long> sums = new TreeMap<>(byteOrder);
        for (int index = 0; index < counts.getCandidatesCount(); index++) {
            sums.merge(counts.getCandidates(index), counts.getDocumentCounts(index), Long::sum);
        }
        return Collections.min(
                        sums.entrySet(),
                        Map.Entry.<ByteString, Long>comparingByValue()
                                .reversed()
                                .thenComparing(Map.Entry.comparingByKey(byteOrder)))
                .getKey();
    }
}
