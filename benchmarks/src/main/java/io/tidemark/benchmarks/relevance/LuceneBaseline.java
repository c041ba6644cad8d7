package io.tidemark.benchmarks.relevance;

import io.tidemark.client.Document;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LogDocMergePolicy;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.IOUtils;
import org.apache.lucene.util.QueryBuilder;

/** Lucene's stock BM25 with StandardAnalyzer, in memory. Ties keep the order of the documents file. */
final class LuceneBaseline implements Closeable {
    private static final String FIELD = "text";

    private final List<Document> documents;
    private final StandardAnalyzer analyzer = new StandardAnalyzer();
    private final ByteBuffersDirectory directory = new ByteBuffersDirectory();
    private final IndexSearcher searcher;

    LuceneBaseline(List<Document> documents) throws IOException {
        this.documents = documents;
        // This policy merges only adjacent segments, so a document number stays an index into documents.
        try (IndexWriter writer =
                new IndexWriter(directory, new IndexWriterConfig(analyzer).setMergePolicy(new LogDocMergePolicy()))) {
            for (Document document : documents) {
                writer.addDocument(List.of(new TextField(FIELD, document.text(), Field.Store.NO)));
            }
        }
        searcher = new IndexSearcher(DirectoryReader.open(directory));
    }

    List<String> searchIds(String text, int limit) {
        Query query = new QueryBuilder(analyzer).createBooleanQuery(FIELD, text);
        if (query == null) {
            return List.of();
        }
        try {
            return Arrays.stream(searcher.search(query, limit).scoreDocs)
                    .map(hit -> documents.get(hit.doc).id())
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        IOUtils.close(searcher.getIndexReader(), directory, analyzer);
    }
}
