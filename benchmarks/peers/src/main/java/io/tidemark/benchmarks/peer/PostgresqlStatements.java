package io.tidemark.benchmarks.peer;

import io.tidemark.client.Document;
import io.tidemark.client.Filter;
import io.tidemark.client.Json;
import io.tidemark.client.SearchMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats SQL for PostgreSQL. Workload text appears only inside escaped string literals or as a parameter. */
final class PostgresqlStatements {
    /** The english configuration drops stop words, without which an OR query ranks most of the table. */
    static final String CREATE_TABLE = """
            CREATE EXTENSION vector;
            CREATE TABLE documents (number integer PRIMARY KEY, text text, attributes jsonb, terms text[],
              lexemes tsvector GENERATED ALWAYS AS (to_tsvector('english', text)) STORED, embedding vector(64))
            """;

    /** One transaction. Its parameter is the result of {@link #formatChanges}. */
    static final String WRITE_CHANGES = """
            WITH changes AS (SELECT * FROM jsonb_to_recordset(?::jsonb)
                AS (number integer, text text, attributes jsonb, terms text[], embedding real[])),
              deletes AS (DELETE FROM documents WHERE number = ANY (ARRAY(SELECT number FROM changes WHERE text IS NULL)))
            INSERT INTO documents (number, text, attributes, terms, embedding)
              SELECT number, text, attributes, terms, embedding::vector FROM changes WHERE text IS NOT NULL
            ON CONFLICT (number) DO UPDATE SET text = excluded.text, attributes = excluded.attributes,
              terms = excluded.terms, embedding = excluded.embedding
            """;

    private PostgresqlStatements() {}

    static String formatIndexDefinitions(PeerSettings settings, List<String> integerFields) {
        return """
                CREATE INDEX ON documents USING hnsw (embedding vector_ip_ops) WITH (m = %d, ef_construction = %d);
                CREATE INDEX ON documents USING gin (lexemes) WITH (gin_pending_list_limit = 256);
                CREATE INDEX ON documents USING gin (terms) WITH (gin_pending_list_limit = 256);
                """.formatted(settings.getInteger("index.m"), settings.getInteger("index.ef_construction"))
                + integerFields.stream()
                        .map(field -> "CREATE INDEX ON documents (" + formatAttribute(field) + ");")
                        .collect(Collectors.joining());
    }

    static String formatChanges(List<PeerDatabase.Change> changes) {
        return Json.MAPPER.writeValueAsString(
                changes.stream().map(PostgresqlStatements::createRow).toList());
    }

    private static Map<String, Object> createRow(PeerDatabase.Change change) {
        Map<String, Object> row = new HashMap<>(Map.of("number", change.number()));
        Document document = change.document();
        if (document != null) {
            row.put("text", document.text());
            row.put("attributes", document.attributes());
            row.put("terms", PeerFields.listTerms(change.collection(), document));
            List<Integer> vector = PeerFields.embedText(document.text());
            if (!vector.isEmpty()) {
                row.put("embedding", PeerFields.normalizeVector(vector));
            }
        }
        return row;
    }

    /** Returns a SET and one SELECT of (is_vector_lane, number, score), so both lanes share a snapshot. */
    static String formatSearch(PeerDatabase.Query query) {
        String condition = translateFilter(query.filter());
        List<String> lanes = new ArrayList<>(List.of("SELECT false, 0, 0::float8 WHERE false"));
        if (query.mode() != SearchMode.VECTOR) {
            String tokens = PeerFields.listDistinctTokens(query.text()).stream()
                    .map(token -> "'" + token + "'")
                    .collect(Collectors.joining("|"));
            String terms = "to_tsquery('english', " + quoteLiteral(tokens) + ")";
            lanes.add(
                    "(SELECT false, number, ts_rank(lexemes, %s) FROM documents WHERE lexemes @@ %s AND %s ORDER BY 3 DESC LIMIT %d)"
                            .formatted(terms, terms, condition, query.depth()));
        }
        List<Integer> vector = PeerFields.embedText(query.text());
        if (query.mode() != SearchMode.KEYWORD && !vector.isEmpty()) {
            String distance = "(embedding <#> '" + PeerFields.normalizeVector(vector) + "')";
            // The planner cannot use the graph for an expression of the distance.
            String order = query.effort() == PeerDatabase.EXACT_EFFORT ? distance + " + 0" : distance;
            lanes.add(
                    "(SELECT true, number, -%s FROM documents WHERE embedding IS NOT NULL AND %s ORDER BY %s LIMIT %d)"
                            .formatted(distance, condition, order, query.depth()));
        }
        return "SET hnsw.ef_search = " + Math.max(1, query.effort()) + "; " + String.join(" UNION ALL ", lanes)
                + " ORDER BY 3 DESC";
    }

    static String translateFilter(@Nullable Filter filter) {
        return switch (filter) {
            case null -> "true";
            case Filter.Equal equal -> formatOverlap(equal.field(), List.of(equal.eq()));
            case Filter.In in -> formatOverlap(in.field(), in.in());
            case Filter.Range range -> {
                // Numbers sort between strings and booleans in jsonb, so two bounds also select the type.
                String attribute = formatAttribute(range.field());
                yield "(" + attribute + " IS NOT NULL"
                        + formatBound(attribute, ">", range.gt())
                        + formatBound(attribute, ">=", range.gte() == null ? Long.MIN_VALUE : range.gte())
                        + formatBound(attribute, "<", range.lt())
                        + formatBound(attribute, "<=", range.lte() == null ? Long.MAX_VALUE : range.lte())
                        + ")";
            }
            case Filter.Exists _ ->
                throw new IllegalArgumentException("The PostgreSQL peer does not translate the filter " + filter);
            case Filter.And and -> joinFilters(and.and(), " AND ", "true");
            case Filter.Or or -> joinFilters(or.or(), " OR ", "false");
            case Filter.Not not -> "NOT (" + translateFilter(not.not()) + ")";
        };
    }

    private static String formatOverlap(String field, List<Object> values) {
        return values.stream()
                .map(value -> quoteLiteral(PeerFields.formatTerm(field, value)))
                .collect(Collectors.joining(",", "terms && ARRAY[", "]::text[]"));
    }

    private static String formatBound(String attribute, String operator, @Nullable Object bound) {
        return bound == null ? "" : " AND " + attribute + " " + operator + " '" + bound + "'";
    }

    private static String joinFilters(List<Filter> filters, String operator, String identity) {
        return filters.stream()
                .map(filter -> operator + translateFilter(filter))
                .collect(Collectors.joining("", "(" + identity, ")"));
    }

    private static String formatAttribute(String field) {
        return "(attributes -> " + quoteLiteral(field) + ")";
    }

    /** Relies on {@code standard_conforming_strings}, which is on by default. */
    private static String quoteLiteral(String text) {
        return "'" + text.replace("'", "''") + "'";
    }
}
