package io.tidemark.broker.query;

import io.tidemark.api.proto.TextConditions.Match;
import java.util.List;

/** The search options that decide how the text of {@code query} is read. */
public record QuerySyntax(
        Match match,
        boolean hasPhrases,
        boolean hasExclusions,
        boolean hasPrefix,
        boolean correctsTypos,
        List<List<String>> synonyms) {
    public static final QuerySyntax PLAIN = new QuerySyntax(Match.ANY, false, false, false);

    public QuerySyntax(Match match, boolean hasPhrases, boolean hasExclusions, boolean hasPrefix) {
        this(match, hasPhrases, hasExclusions, hasPrefix, false, List.of());
    }
}
