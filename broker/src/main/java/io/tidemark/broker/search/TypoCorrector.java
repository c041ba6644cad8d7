package io.tidemark.broker.search;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.SpellingRequest;
import io.tidemark.api.proto.StatisticsRequest;
import io.tidemark.api.proto.WordCounts;
import io.tidemark.broker.admission.LargeRequestParser;
import io.tidemark.broker.query.CorrectableWords;
import io.tidemark.text.Analyzer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Finds the corrections of a search with {@code typos}. They depend only on the request and the snapshot, so every page finds the same. */
record TypoCorrector(SnapshotRead read, SearchRequest request) {
    /** Each absent word costs a scan of every vocabulary, so those after this number stay as they are. */
    private static final int MAX_ABSENT_WORD_COUNT = 16;

    /** Blocks for its rounds, and returns the term that replaces each corrected word, in query order. */
    Map<ByteString, ByteString> findCorrections() {
        CorrectableWords correctable = read.parseQuery(request, request.parsedQuery()::listCorrectableWords);
        List<SpellingRequest.Word> words = correctable.words();
        // A reader with a share of the partitions would otherwise list candidates for every rare word.
        if (words.size() > MAX_ABSENT_WORD_COUNT || !read.hasSingleKeywordReader()) {
            words = retainAbsentWords(words, correctable.spellings());
        }
        List<WordCounts> counts = countWords(words, correctable.spellings(), /* listsCandidates= */ true);
        Map<ByteString, Deque<ByteString>> candidatesByWord = new LinkedHashMap<>();
        for (int index = 0; index < words.size(); index++) {
            WordCounts wordCounts = counts.get(index);
            if (!wordCounts.getIsPresent()) {
                candidatesByWord.put(
                        words.get(index).getText(),
                        LargeRequestParser.analyzePage(
                                read.getCollection().getName(),
                                wordCounts.getSerializedSize(),
                                read.getDeadline(),
                                () -> rankCandidates(wordCounts)));
            }
        }
        if (Analyzer.hasStemming(read.getCollection().getAnalyzer())) {
            removeUnconfirmedStems(candidatesByWord);
        }
        read.releaseResults();
        Map<ByteString, ByteString> corrections = new LinkedHashMap<>();
        candidatesByWord.forEach((word, candidates) -> {
            if (!candidates.isEmpty()) {
                corrections.put(word, candidates.getFirst());
            }
        });
        return corrections;
    }

    /** Removes each word's first candidates until a document has a word within the edit limit that has the first as its stem. */
    private void removeUnconfirmedStems(Map<ByteString, Deque<ByteString>> candidatesByWord) {
        Map<ByteString, Deque<ByteString>> unconfirmed = new LinkedHashMap<>(candidatesByWord);
        while (!unconfirmed.isEmpty()) {
            unconfirmed.values().removeIf(Deque::isEmpty);
            List<SpellingRequest.Word> words = unconfirmed.entrySet().stream()
                    .map(entry -> SpellingRequest.Word.newBuilder()
                            .setText(entry.getKey())
                            .setCandidateStem(entry.getValue().getFirst())
                            .build())
                    .toList();
            List<WordCounts> counts = countWords(words, List.of(), /* listsCandidates= */ false);
            for (int index = 0; index < words.size(); index++) {
                if (counts.get(index).getIsPresent()) {
                    unconfirmed.remove(words.get(index).getText());
                }
            }
            unconfirmed.values().forEach(Deque::removeFirst);
        }
    }

    private List<SpellingRequest.Word> retainAbsentWords(List<SpellingRequest.Word> words, List<ByteString> spellings) {
        List<WordCounts> counts = countWords(words, spellings, /* listsCandidates= */ false);
        return IntStream.range(0, words.size())
                .filter(index -> !counts.get(index).getIsPresent())
                .limit(MAX_ABSENT_WORD_COUNT)
                .mapToObj(words::get)
                .toList();
    }

    private List<WordCounts> countWords(
            List<SpellingRequest.Word> words, List<ByteString> spellings, boolean listsCandidates) {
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
                .addAllTerms(spellings)
                .setTextFieldMask(request.textFieldMask())
                .setSpelling(spelling);
        return read.startQuery(
                        Lane.KEYWORD,
                        read.getPartitions(),
                        ReaderRequest.newBuilder().setStatistics(statistics))
                .awaitResult()
                .getWordCountsList();
    }

    private static Deque<ByteString> rankCandidates(WordCounts counts) {
        Comparator<ByteString> byteOrder = ByteString.unsignedLexicographicalComparator();
        Map<ByteString, Long> sums = new TreeMap<>(byteOrder);
        for (int index = 0; index < counts.getCandidatesCount(); index++) {
            sums.merge(counts.getCandidates(index), counts.getDocumentCounts(index), Long::sum);
        }
        return sums.entrySet().stream()
                .sorted(Map.Entry.<ByteString, Long>comparingByValue()
                        .reversed()
                        .thenComparing(Map.Entry.comparingByKey(byteOrder)))
                .map(Map.Entry::getKey)
                .collect(Collectors.toCollection(ArrayDeque::new));
    }
}
