package io.tidemark.verifier.reference;

import io.tidemark.client.Document;
import io.tidemark.client.Hit;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.WriteRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The reference for a collection with the standard analyzer that is too large for memory. It reads every version twice, first for each
 * answer's statistics and then for its best documents in both lanes. Those form an <em>excerpt</em>, against which {@link
 * ResponseChecker} can check that answer. It covers searches without conditions, sorts, counts or facets, to rank 100.
 */
public final class StreamedReference {
    /** The commit timestamp of a version that precedes every other. Its real timestamp is unknown, and is not checked. */
    public static final long LOADED_TS = 0;

    /** Above 100, because this class sums a score's terms in another order than the reference. */
    private static final int LANE_DEPTH = 110;

    private static final Comparator<ScoredVersion> WORST_FIRST = Comparator.comparingDouble(ScoredVersion::score)
            .thenComparing(scored -> scored.version().document().id(), DocumentVersion.ID_ORDER.reversed());

    public interface VersionVisitor {
        /** The version is live in [commitTs, endTs). */
        void visitVersion(long commitTs, long endTs, Supplier<Document> document);
    }

    /** Some of a collection's versions. Parts are read concurrently. */
    public interface Part {
        void visitVersions(VersionVisitor visitor);
    }

    public interface Answer {
        SearchRequest request();

        List<SearchResponse> pages();
    }

    /** Combines the results of the processes that each read some of the parts. */
    public interface Reducer {
        Reducer SINGLE_PROCESS = new Reducer() {
            @Override
            public <T> T reduceResults(Class<T> type, T result, BinaryOperator<T> merger) {
                return result;
            }
        };

        /** Every process calls this once for each {@code type}, a record that JSON can hold, and gets the merged results of all. */
        <T> T reduceResults(Class<T> type, T result, BinaryOperator<T> merger);
    }

    /** Each use's document frequency, then each answer's document count and total length. */
    private record Counts(List<Long> totals) {
        Counts addCounts(Counts other) {
            return new Counts(IntStream.range(0, totals.size())
                    .mapToObj(i -> totals.get(i) + other.totals.get(i))
                    .toList());
        }
    }

    /** Each list has one element for each answer. */
    private record Candidates(
            List<List<ScoredVersion>> keywordBest,
            List<List<ScoredVersion>> vectorBest,
            List<List<Version>> arbitraryVersions,
            List<List<Version>> hitVersions) {
        Candidates mergeCandidates(Candidates other) {
            return new Candidates(
                    mergeLists(keywordBest, other.keywordBest, Candidates::selectBest),
                    mergeLists(vectorBest, other.vectorBest, Candidates::selectBest),
                    mergeLists(arbitraryVersions, other.arbitraryVersions, versions -> versions.limit(1)),
                    mergeLists(hitVersions, other.hitVersions, versions -> versions));
        }

        private static Stream<ScoredVersion> selectBest(Stream<ScoredVersion> versions) {
            return versions.sorted(WORST_FIRST.reversed()).limit(LANE_DEPTH);
        }

        private static <T> List<List<T>> mergeLists(
                List<List<T>> first, List<List<T>> second, UnaryOperator<Stream<T>> selector) {
            return IntStream.range(0, first.size())
                    .mapToObj(i -> selector.apply(Stream.concat(first.get(i).stream(), second.get(i).stream()))
                            .toList())
                    .toList();
        }

        Stream<Version> streamVersions(int answer) {
            return Stream.concat(
                    Stream.concat(arbitraryVersions.get(answer).stream(), hitVersions.get(answer).stream()),
                    Stream.concat(keywordBest.get(answer).stream(), vectorBest.get(answer).stream())
                            .map(ScoredVersion::version));
        }
    }

    private record Version(Document document, long commitTs, long endTs) {}

    /** A version that is live for the answers in [firstAnswer, endAnswer). */
    private record Row(
            Version version, List<String> tokens, Map<String, Integer> frequencies, int firstAnswer, int endAnswer) {
        boolean isLiveFor(TermUse use) {
            return use.answer() >= firstAnswer && use.answer() < endAnswer;
        }
    }

    /** One term of one answer's query. {@code index} numbers all such pairs. */
    private record TermUse(int answer, int index) {}

    private record ScoredVersion(Version version, float score) {}

    private static final class BestVersions {
        private final PriorityQueue<ScoredVersion> worstFirst = new PriorityQueue<>(WORST_FIRST);
        private volatile float minScore = Float.NEGATIVE_INFINITY;

        /** Ignores a score of NaN. */
        void offerVersion(Version version, float score, Answer answer) {
            if (score >= minScore
                    && ReferenceFilter.matchesFilter(
                            answer.request().filter(), version.document().attributes())) {
                synchronized (this) {
                    worstFirst.add(new ScoredVersion(version, score));
                    if (worstFirst.size() > LANE_DEPTH) {
                        minScore = worstFirst.remove().score();
                    }
                }
            }
        }
    }

    /** By snapshot ascending, so that each version is live for one range of them. */
    private final List<Answer> answers;

    private final long[] snapshots;
    private final Map<String, List<TermUse>> usesByTerm = new HashMap<>();
    private final int[] firstUses;
    /** Indexed by component, then answer. */
    private final int[][] queryVectors;

    private final double[] querySquaredNorms;
    private final List<BestVersions> keywordBest;
    private final List<BestVersions> vectorBest;
    /** One live version for each answer, so that the excerpt knows the fields of a filter without matches. */
    private final Version[] arbitraryVersions;

    private final Map<String, Queue<Version>> versionsByHitId = new HashMap<>();

    private StreamedReference(List<? extends Answer> unsortedAnswers) {
        answers = new ArrayList<>(unsortedAnswers);
        answers.sort(Comparator.comparingLong(StreamedReference::getSnapshotTs));
        snapshots = answers.stream().mapToLong(StreamedReference::getSnapshotTs).toArray();
        firstUses = new int[answers.size() + 1];
        queryVectors = new int[ReferenceEmbedding.embedTokens(List.of()).length][answers.size()];
        querySquaredNorms = new double[answers.size()];
        arbitraryVersions = new Version[answers.size()];
        keywordBest = Stream.generate(BestVersions::new).limit(answers.size()).toList();
        vectorBest = Stream.generate(BestVersions::new).limit(answers.size()).toList();
        for (int answer = 0; answer < answers.size(); answer++) {
            ReferenceQuery query = ReferenceQuery.parseQuery(answers.get(answer).request(), ReferenceAnalyzer.STANDARD);
            int index = firstUses[answer];
            for (String term : query.terms()) {
                usesByTerm.computeIfAbsent(term, _ -> new ArrayList<>()).add(new TermUse(answer, index++));
            }
            firstUses[answer + 1] = index;
            byte[] vector = ReferenceEmbedding.embedTokens(query.standardTokens());
            querySquaredNorms[answer] = ReferenceEmbedding.computeDotProduct(vector, vector, 0);
            for (int component = 0; component < vector.length; component++) {
                queryVectors[component][answer] = vector[component];
            }
            streamHits(answer).forEach(hit -> versionsByHitId.put(hit.id(), new ConcurrentLinkedQueue<>()));
        }
    }

    /**
     * Returns one collection for each answer, which is right only for that answer's query and snapshot. Uses all cores.
     *
     * @param parts this process's share of the collection
     * @param answers the same in all processes
     */
    public static List<ReferenceCollection> buildExcerpts(
            List<? extends Part> parts, List<? extends Answer> answers, Reducer reducer) {
        StreamedReference reference = new StreamedReference(answers);
        List<QueryStatistics> statistics = reference.computeStatistics(
                reducer.reduceResults(Counts.class, reference.countTerms(parts), Counts::addCounts)
                        .totals());
        double[] idfs = statistics.stream()
                .flatMapToDouble(counts -> Arrays.stream(counts.computeIdfs()))
                .toArray();
        parts.parallelStream()
                .forEach(part -> reference.readRows(part, row -> reference.scoreRow(row, statistics, idfs)));
        Candidates candidates =
                reducer.reduceResults(Candidates.class, reference.listCandidates(), Candidates::mergeCandidates);
        IdentityHashMap<Answer, ReferenceCollection> excerpts = new IdentityHashMap<>();
        for (int answer = 0; answer < answers.size(); answer++) {
            excerpts.put(
                    reference.answers.get(answer), reference.buildExcerpt(answer, statistics.get(answer), candidates));
        }
        return answers.stream()
                .map(answer -> Objects.requireNonNull(excerpts.get(answer)))
                .toList();
    }

    private Counts countTerms(List<? extends Part> parts) {
        int useCount = firstUses[answers.size()];
        long[] totals = new long[useCount + 2 * answers.size()];
        parts.parallelStream().forEach(part -> {
            long[] counts = new long[totals.length];
            readRows(part, row -> {
                for (String term : row.frequencies().keySet()) {
                    for (TermUse use : usesByTerm.getOrDefault(term, List.of())) {
                        counts[use.index()] += row.isLiveFor(use) ? 1 : 0;
                    }
                }
                for (int answer = row.firstAnswer(); answer < row.endAnswer(); answer++) {
                    counts[useCount + 2 * answer]++;
                    counts[useCount + 2 * answer + 1] += row.tokens().size();
                }
            });
            synchronized (totals) {
                Arrays.setAll(totals, i -> totals[i] + counts[i]);
            }
        });
        return new Counts(Arrays.stream(totals).boxed().toList());
    }

    private List<QueryStatistics> computeStatistics(List<Long> totals) {
        int useCount = firstUses[answers.size()];
        return IntStream.range(0, answers.size())
                .mapToObj(answer -> new QueryStatistics(
                        totals.get(useCount + 2 * answer),
                        (double) totals.get(useCount + 2 * answer + 1) / totals.get(useCount + 2 * answer),
                        totals.subList(firstUses[answer], firstUses[answer + 1])))
                .toList();
    }

    private void scoreRow(Row row, List<QueryStatistics> statistics, double[] idfs) {
        Queue<Version> hitVersions =
                versionsByHitId.get(row.version().document().id());
        if (hitVersions != null) {
            hitVersions.add(row.version());
        }
        double[] sums = new double[answers.size()];
        row.frequencies().forEach((term, frequency) -> {
            for (TermUse use : usesByTerm.getOrDefault(term, List.of())) {
                sums[use.answer()] += statistics
                        .get(use.answer())
                        .scoreTerm(idfs[use.index()], frequency, row.tokens().size());
            }
        });
        byte[] vector = ReferenceEmbedding.embedTokens(row.tokens());
        int squaredNorm = ReferenceEmbedding.computeDotProduct(vector, vector, 0);
        int[] dotProducts = new int[answers.size()];
        for (int component = 0; component < vector.length; component++) {
            addProducts(queryVectors[component], vector[component], dotProducts);
        }
        for (int answer = row.firstAnswer(); answer < row.endAnswer(); answer++) {
            if (arbitraryVersions[answer] == null) {
                arbitraryVersions[answer] = row.version();
            }
            if (sums[answer] > 0) {
                keywordBest.get(answer).offerVersion(row.version(), (float) sums[answer], answers.get(answer));
            }
            float cosine = (float) (dotProducts[answer] / Math.sqrt(querySquaredNorms[answer] * squaredNorm));
            vectorBest.get(answer).offerVersion(row.version(), cosine, answers.get(answer));
        }
    }

    private static void addProducts(int[] components, int factor, int[] sums) {
        for (int i = 0; i < sums.length; i++) {
            sums[i] += components[i] * factor;
        }
    }

    private Candidates listCandidates() {
        return new Candidates(
                keywordBest.stream().map(best -> List.copyOf(best.worstFirst)).toList(),
                vectorBest.stream().map(best -> List.copyOf(best.worstFirst)).toList(),
                Arrays.stream(arbitraryVersions)
                        .map(version -> Stream.ofNullable(version).toList())
                        .toList(),
                IntStream.range(0, answers.size())
                        .mapToObj(answer -> streamHits(answer)
                                .flatMap(hit -> Objects.requireNonNull(versionsByHitId.get(hit.id())).stream())
                                .toList())
                        .toList());
    }

    private ReferenceCollection buildExcerpt(int answer, QueryStatistics statistics, Candidates candidates) {
        Map<String, Long> claimedTimestamps = new HashMap<>();
        streamHits(answer).forEach(hit -> claimedTimestamps.put(hit.id(), hit.commitTs()));
        ReferenceCollection excerpt = new ReferenceCollection(ReferenceAnalyzer.STANDARD, Map.of(), statistics);
        candidates
                .streamVersions(answer)
                .filter(version -> version.commitTs() <= snapshots[answer] && snapshots[answer] < version.endTs())
                .distinct()
                .forEach(version -> excerpt.applyWrite(
                        version.commitTs() == LOADED_TS
                                ? claimedTimestamps.getOrDefault(
                                        version.document().id(), LOADED_TS)
                                : version.commitTs(),
                        WriteRequest.ofUpserts(List.of(version.document()))));
        return excerpt;
    }

    private void readRows(Part part, Consumer<Row> consumer) {
        part.visitVersions((commitTs, endTs, documentSource) -> {
            int firstAnswer = countSnapshotsBelow(commitTs);
            int endAnswer = countSnapshotsBelow(endTs);
            if (firstAnswer < endAnswer) {
                Document document = documentSource.get();
                List<String> tokens = tokenizeText(document.text());
                Map<String, Integer> frequencies = HashMap.newHashMap(tokens.size());
                tokens.forEach(token -> frequencies.merge(token, 1, Integer::sum));
                consumer.accept(
                        new Row(new Version(document, commitTs, endTs), tokens, frequencies, firstAnswer, endAnswer));
            }
        });
    }

    /** The rules reduce to lower-case runs of letters and digits on ASCII text. */
    private static List<String> tokenizeText(String text) {
        if (!ReferenceFolding.isAscii(text)) {
            return ReferenceTokenizer.tokenizeText(text);
        }
        String folded = text.toLowerCase(Locale.ROOT);
        List<String> tokens = new ArrayList<>();
        for (int start = 0, end = 0; end <= folded.length(); end++) {
            if (end == folded.length() || !Character.isLetterOrDigit(folded.charAt(end))) {
                if (start < end) {
                    tokens.add(folded.substring(start, end));
                }
                start = end + 1;
            }
        }
        return tokens;
    }

    private int countSnapshotsBelow(long timestamp) {
        int index = Arrays.binarySearch(snapshots, timestamp);
        while (index > 0 && snapshots[index - 1] == timestamp) {
            index--;
        }
        return index < 0 ? -index - 1 : index;
    }

    private Stream<Hit> streamHits(int answer) {
        return answers.get(answer).pages().stream().flatMap(page -> page.hits().stream());
    }

    private static long getSnapshotTs(Answer answer) {
        return answer.pages().getFirst().snapshotTs();
    }
}
