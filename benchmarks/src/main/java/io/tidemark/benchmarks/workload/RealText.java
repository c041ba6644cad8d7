package io.tidemark.benchmarks.workload;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.ibm.icu.text.BreakIterator;
import io.tidemark.client.Document;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Recombines the sentences of real documents, and uses their data sets' real queries. A topic is one source document. It gives a
 * ticket its length and language, and most sentences come from it and from its neighbours in the file, which tend to share its subject.
 */
public final class RealText extends TextModel {
    private static final String DOCUMENTS_SUFFIX = ".documents.ndjson.gz";
    private static final String QUERIES_SUFFIX = ".queries.ndjson.gz";
    private static final Splitter WORD_SPLITTER = Splitter.on(CharMatcher.whitespace())
            .trimResults(CharMatcher.anyOf("?¿؟!.,:;()\""))
            .omitEmptyStrings();

    /** A sentence or half of one. */
    private static final class Fragment {
        final String text;
        // Only a search for true neighbours needs the hashes, so they are computed on first use.
        private volatile long @Nullable [] tokenHashes;

        Fragment(String text) {
            this.text = text;
        }

        long[] getTokenHashes() {
            long[] hashes = tokenHashes;
            if (hashes == null) {
                hashes = EmbeddingAccumulator.hashTokens(text);
                tokenHashes = hashes;
            }
            return hashes;
        }
    }

    private record Sentence(int length, Fragment whole, Fragment head, Fragment tail) {}

    /** One language of one data set, in file order. {@code queries} are those of the whole data set. */
    private record SentencePool(List<Sentence> sentences, ZipfSampler distances, List<String> queries) {}

    private record SourceDocument(SentencePool pool, int firstSentence, int sentenceCount, int length) {}

    private record QueryLine(@Nullable String query) {}

    private final List<SourceDocument> documents = new ArrayList<>();

    /** @param dataSets files named {@code NAME.documents.ndjson.gz}, or directories of them */
    public RealText(long seed, List<Path> dataSets) throws IOException {
        super(seed);
        for (Path path : dataSets) {
            int previousCount = documents.size();
            try (Stream<Path> files = Files.isDirectory(path) ? Files.list(path) : Stream.of(path)) {
                files.filter(file -> file.toString().endsWith(DOCUMENTS_SUFFIX))
                        .sorted()
                        .forEach(this::addDataSet);
            }
            if (documents.size() == previousCount) {
                throw new IllegalArgumentException(path + " has no documents; expected a file NAME" + DOCUMENTS_SUFFIX
                        + " or a directory of them");
            }
        }
    }

    private void addDataSet(Path file) {
        Path queriesFile = file.resolveSibling(file.getFileName().toString().replace(DOCUMENTS_SUFFIX, QUERIES_SUFFIX));
        List<String> queries = NdjsonReader.readAllRecords(queriesFile, QueryLine.class).stream()
                .flatMap(line -> Stream.ofNullable(line.query()))
                .filter(query -> !WORD_SPLITTER.splitToList(query).isEmpty())
                .toList();
        if (queries.isEmpty()) {
            throw new IllegalArgumentException(queriesFile + " has no line with a \"query\"");
        }
        NdjsonReader.readAllRecords(file, Document.class).stream()
                .filter(document -> document.text() != null && !document.text().isBlank())
                .collect(Collectors.groupingBy(
                        document -> document.attributes().getOrDefault("language", ""),
                        LinkedHashMap::new,
                        Collectors.mapping(document -> splitSentences(document.text()), Collectors.toList())))
                .values()
                .forEach(texts -> addPool(texts, queries));
    }

    private void addPool(List<List<Sentence>> texts, List<String> queries) {
        List<Sentence> sentences = texts.stream().flatMap(List::stream).toList();
        SentencePool pool = new SentencePool(sentences, new ZipfSampler(Math.ceilDiv(sentences.size(), 2), 1), queries);
        int firstSentence = 0;
        for (List<Sentence> text : texts) {
            int length = text.stream().mapToInt(Sentence::length).sum();
            documents.add(new SourceDocument(pool, firstSentence, text.size(), length));
            firstSentence += text.size();
        }
    }

    private static List<Sentence> splitSentences(String text) {
        BreakIterator boundaries = BreakIterator.getSentenceInstance(Locale.ROOT);
        boundaries.setText(text);
        List<Sentence> sentences = new ArrayList<>();
        for (int start = 0, end = boundaries.next(); end != BreakIterator.DONE; start = end, end = boundaries.next()) {
            String sentence = text.substring(start, end).strip();
            if (!sentence.isEmpty()) {
                int space = sentence.lastIndexOf(' ', sentence.length() / 2);
                sentences.add(new Sentence(
                        sentence.length(),
                        new Fragment(sentence),
                        new Fragment(space < 0 ? sentence : sentence.substring(0, space)),
                        new Fragment(sentence.substring(space + 1))));
            }
        }
        return sentences;
    }

    @Override
    int sampleTopic(SplittableRandom random, int tenantIndex) {
        return random.nextInt(documents.size());
    }

    @Override
    String generateDescription(SplittableRandom random, int topic) {
        return generateText(random, topic, documents.get(topic).length());
    }

    @Override
    void embedDescription(SplittableRandom random, int topic, EmbeddingAccumulator embedding) {
        for (Fragment fragment :
                sampleFragments(random, topic, documents.get(topic).length())) {
            embedding.addTokens(fragment.getTokenHashes());
        }
    }

    @Override
    String generateComment(SplittableRandom random, int topic) {
        return sampleSentence(random, documents.get(topic)).whole().text;
    }

    @Override
    String generateCannedReply(SplittableRandom random, int topic) {
        return generateText(random, topic, random.nextInt(90, 420));
    }

    @Override
    String generatePastedQuery(SplittableRandom random, int topic) {
        return generateText(random, topic, random.nextInt(120, 600));
    }

    /** Returns a real query, or its longest one to three words, as a person who types keywords would choose them. */
    @Override
    String generateTypedQuery(SplittableRandom random, int topic, int lengthPercentile) {
        List<String> queries = documents.get(topic).pool().queries();
        String query = queries.get(random.nextInt(queries.size()));
        if (lengthPercentile >= 40) {
            return query;
        }
        return WORD_SPLITTER
                .splitToStream(query)
                .sorted(Comparator.comparingInt(String::length).reversed())
                .limit(lengthPercentile < 20 ? 1 : random.nextInt(2, 4))
                .collect(Collectors.joining(" "));
    }

    private String generateText(SplittableRandom random, int topic, int length) {
        return sampleFragments(random, topic, length).stream()
                .map(fragment -> fragment.text)
                .collect(Collectors.joining(" "));
    }

    /** Returns about {@code length} characters. A single sentence would repeat, so it is replaced by the halves of two. */
    private List<Fragment> sampleFragments(SplittableRandom random, int topic, int length) {
        SourceDocument source = documents.get(topic);
        Sentence first = sampleSentence(random, source);
        Sentence next = sampleSentence(random, source);
        List<Fragment> fragments = new ArrayList<>();
        fragments.add(first.whole());
        for (int remaining = length - first.length(); remaining > next.length() / 2; ) {
            fragments.add(next.whole());
            remaining -= next.length();
            next = sampleSentence(random, source);
        }
        if (fragments.size() > 1) {
            return fragments;
        }
        List<Sentence> sentences = source.pool().sentences();
        return List.of(
                first.head(), sentences.get(random.nextInt(sentences.size())).tail());
    }

    private static Sentence sampleSentence(SplittableRandom random, SourceDocument source) {
        List<Sentence> sentences = source.pool().sentences();
        int origin = source.firstSentence() + random.nextInt(source.sentenceCount());
        int distance = source.pool().distances().sampleRank(random);
        return sentences.get(Math.floorMod(origin + (random.nextBoolean() ? distance : -distance), sentences.size()));
    }
}
