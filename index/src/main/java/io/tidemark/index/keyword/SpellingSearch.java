package io.tidemark.index.keyword;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tidemark.api.CorrectionLimits;
import io.tidemark.api.TextFields;
import io.tidemark.api.proto.SpellingRequest;
import io.tidemark.api.proto.StatisticsRequest;
import io.tidemark.api.proto.TextConditions;
import io.tidemark.api.proto.WordCounts;
import io.tidemark.index.filter.CompiledFilter;
import io.tidemark.index.filter.PositionSet;
import io.tidemark.index.io.ProtectedRead;
import io.tidemark.index.keyword.block.Block;
import io.tidemark.index.keyword.block.BlockSnapshot;
import io.tidemark.index.keyword.block.BlockTerms;
import io.tidemark.index.keyword.condition.PrefixExpansion;
import io.tidemark.index.keyword.condition.TextScan;
import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.keyword.postings.PostingBuffer;
import io.tidemark.index.keyword.postings.Postings;
import io.tidemark.index.keyword.scan.BlockFilter;
import io.tidemark.index.keyword.scan.SearchTimeout;
import io.tidemark.index.keyword.term.SimilarWords;
import io.tidemark.index.keyword.term.TermBatch;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.work.WorkMeter;
import io.tidemark.text.PrefixMatcher;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Answers a {@link SpellingRequest}. Only the visible rows that pass its filter count, in the searched text fields. Not thread-safe. */
public final class SpellingSearch {
    private static final String STEP = "corrected 'typos'; retry, or raise it";
    private static final int MAX_LOOKUP_TERM_COUNT = 1024;

    private final StatisticsRequest request;
    private final @Nullable CompiledFilter compiledFilter;
    private final CorrectionLimits limits = new CorrectionLimits();
    private final BooleanSupplier isAbandoned;
    private final List<SearchedBlock> blocks = new ArrayList<>();
    private final PostingBuffer buffer = new PostingBuffer();

    /** @param view the snapshot of the searched text fields of {@code stored} */
    private record SearchedBlock(
            Block stored, BlockSnapshot view, @Nullable BlockFilter filter, IntFunction<ByteString> textReader) {}

    private SpellingSearch(StatisticsRequest request, BooleanSupplier isAbandoned) {
        this.request = request;
        compiledFilter = request.getSpelling().hasFilter()
                ? CompiledFilter.compileFilter(request.getSpelling().getFilter())
                : null;
        this.isAbandoned = isAbandoned;
    }

    /** Returns one element for each word of the request. */
    public static List<WordCounts> countWords(
            List<PartitionSources<KeywordIndex>> partitions,
            long collectionId,
            long snapshotTs,
            StatisticsRequest request,
            BooleanSupplier isAbandoned) {
        SpellingSearch search = new SpellingSearch(request, isAbandoned);
        try (var _ = ProtectedRead.beginRenewableRead()) {
            return WorkMeter.runRead(isAbandoned, () -> {
                for (PartitionSources<KeywordIndex> partition : partitions) {
                    partition.sources().forEach(source -> search.addBlocks(source, collectionId, snapshotTs));
                }
                search.blocks.sort(Comparator.comparingInt(block -> -block.view().rowCount));
                return request.getSpelling().getWordsList().stream()
                        .map(search::countWord)
                        .toList();
            });
        }
    }

    private void addBlocks(PartitionSources.Source<KeywordIndex> source, long collectionId, long snapshotTs) {
        for (BlockSnapshot snapshot : source.index().captureBlocks(collectionId, snapshotTs)) {
            if (snapshot.rowCount > 0) {
                int fieldMask = request.getTextFieldMask();
                BlockSnapshot view = fieldMask == TextFields.ALL_FIELDS ? snapshot : snapshot.selectFields(fieldMask);
                BlockFilter filter =
                        compiledFilter == null ? null : new BlockFilter(view.block, collectionId, compiledFilter);
                IntFunction<ByteString> textReader = fieldMask == TextFields.ALL_FIELDS
                        ? source.textReader()
                        : row -> TextFields.selectFields(source.textReader().apply(row), fieldMask);
                blocks.add(new SearchedBlock(snapshot.block, view, filter, textReader));
            }
        }
    }

    private WordCounts countWord(SpellingRequest.Word word) {
        List<ByteString> spellings =
                word.getTermIndexesList().stream().map(request::getTerms).toList();
        WordCounts.Builder counts = WordCounts.newBuilder()
                .setIsPresent(hasAnyTerm(spellings)
                        || (word.getIsPrefix() && hasPrefix(word.getText()))
                        || (!word.getCandidateStem().isEmpty() && hasSimilarWord(word)));
        if (!counts.getIsPresent() && request.getSpelling().getListsCandidates()) {
            countCandidates(word)
                    .forEach((term, count) -> counts.addCandidates(term).addDocumentCounts(count));
        }
        return counts.build();
    }

    private boolean hasAnyTerm(List<ByteString> terms) {
        SearchTimeout.checkTimeout(isAbandoned, STEP);
        TermBatch keys = TermBatch.copyOf(terms);
        for (SearchedBlock block : blocks) {
            for (Postings postings : block.view().findTerms(keys)) {
                if (countDocuments(block, postings, 1) > 0) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean hasPrefix(ByteString prefix) {
        for (SearchedBlock block : blocks) {
            SearchTimeout.checkTimeout(isAbandoned, STEP);
            FixedBitSet rows = new FixedBitSet(block.view().rowCount);
            PrefixExpansion.addRows(block.view().block, prefix, rows);
            rows.and(block.view().findVisibleRows());
            IntPredicate passesFilter = createRowTest(block, 1);
            BitSetIterator iterator = new BitSetIterator(rows, 0);
            while (iterator.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
                if (passesFilter.test(iterator.docID())) {
                    return true;
                }
            }
        }
        PrefixMatcher matcher = new PrefixMatcher(TextConditions.newBuilder()
                .setAnalyzer(request.getSpelling().getAnalyzer())
                .setPrefix(prefix)
                .build());
        return hasMatchingText(matcher.listCandidateStems(), matcher::matchesText);
    }

    private boolean hasSimilarWord(SpellingRequest.Word word) {
        SimilarWords similarWords = createSimilarWords(word);
        return hasMatchingText(
                List.of(word.getCandidateStem()), text -> similarWords.matchesText(text, word.getCandidateStem()));
    }

    private boolean hasMatchingText(List<ByteString> terms, Predicate<ByteString> condition) {
        TermBatch keys = TermBatch.copyOf(terms);
        for (SearchedBlock block : blocks) {
            SearchTimeout.checkTimeout(isAbandoned, STEP);
            if (TextScan.hasMatchingRow(
                    BlockTerms.findTerms(block.view(), keys, block.textReader()), block.filter(), condition)) {
                return true;
            }
        }
        return false;
    }

    private SimilarWords createSimilarWords(SpellingRequest.Word word) {
        return new SimilarWords(
                request.getSpelling().getAnalyzer(), word.getText().toStringUtf8());
    }

    private Map<ByteString, Long> countCandidates(SpellingRequest.Word word) {
        List<SimilarWords.TermPattern> patterns = createSimilarWords(word).listPatterns();
        Map<ByteString, Long> counts = new TreeMap<>(ByteString.unsignedLexicographicalComparator());
        for (SearchedBlock block : blocks) {
            SearchTimeout.checkTimeout(isAbandoned, STEP);
            block.stored()
                    .visitSimilarTerms(
                            patterns,
                            terms -> Lists.partition(terms, MAX_LOOKUP_TERM_COUNT)
                                    .forEach(candidates -> addCounts(block, candidates, counts)));
        }
        return counts;
    }

    private void addCounts(SearchedBlock block, List<ByteString> candidates, Map<ByteString, Long> counts) {
        @Nullable Postings[] postings = block.view().findTerms(TermBatch.copyOf(candidates));
        for (int index = 0; index < candidates.size(); index++) {
            long count = countDocuments(block, postings[index], Integer.MAX_VALUE);
            if (count > 0) {
                limits.addCount(counts, candidates.get(index), count);
            }
        }
    }

    /** The result is exact if it is below {@code maxCount}. */
    private int countDocuments(SearchedBlock block, @Nullable Postings postings, int maxCount) {
        if (postings == null) {
            return 0;
        }
        try {
            return block.filter() == null
                    ? block.view().countDocuments(postings)
                    : countFilteredDocuments(block, postings, maxCount);
        } finally {
            // The garbage collector frees the postings of a field view, which are read by address.
            Reference.reachabilityFence(postings);
        }
    }

    private int countFilteredDocuments(SearchedBlock block, Postings postings, int maxCount) {
        BlockSnapshot view = block.view();
        IntPredicate passesFilter = createRowTest(block, Math.min(maxCount, postings.getRowCount()));
        int count = 0;
        for (LengthRange range : view.ranges) {
            postings.readPostings(range, buffer);
            WorkMeter.recordWork(buffer.count);
            for (int index = 0; index < buffer.count; index++) {
                int row = buffer.rows[index];
                if (passesFilter.test(row)
                        && view.block.rows.isVisible(view.block.toSourceRow(row), view.snapshotTs)
                        && ++count == maxCount) {
                    return count;
                }
            }
        }
        return count;
    }

    private static IntPredicate createRowTest(SearchedBlock block, int expectedTestCount) {
        BlockFilter filter = block.filter();
        if (filter == null) {
            return _ -> true;
        }
        PositionSet rows = filter.findRows(expectedTestCount);
        return rows != null
                ? rows::contains
                : row -> filter.getMatches().test(block.view().block.toSourceRow(row));
    }
}
