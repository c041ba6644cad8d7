package io.tidemark.broker.query;

import io.tidemark.api.proto.TextConditions.Match;

/** The search options that decide how the text of {@code query} is read. */
public record QuerySyntax(Match match, boolean hasPhrases, boolean hasExclusions, boolean hasPrefix) {
    public static final QuerySyntax PLAIN = new QuerySyntax(Match.ANY, false, false, false);
}
