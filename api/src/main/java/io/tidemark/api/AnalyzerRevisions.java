package io.tidemark.api;

import io.tidemark.api.proto.AnalyzerKind;

/** Maps an {@link AnalyzerKind}, which fixes every token, to the API's {@code analyzer} and {@code analyzer_revision}, and back. */
public final class AnalyzerRevisions {
    private AnalyzerRevisions() {}

    public static String getName(AnalyzerKind analyzer) {
        return switch (analyzer) {
            case STANDARD -> "standard";
            case ENGLISH -> "english";
            case MULTILINGUAL, MULTILINGUAL_REVISION_1 -> "multilingual";
            case MULTILINGUAL_ENGLISH, MULTILINGUAL_ENGLISH_REVISION_1 -> "multilingual_english";
            case UNRECOGNIZED -> "unrecognized";
        };
    }

    public static int getRevision(AnalyzerKind analyzer) {
        return analyzer == AnalyzerKind.MULTILINGUAL || analyzer == AnalyzerKind.MULTILINGUAL_ENGLISH ? 2 : 1;
    }

    /** Returns the analyzer with the name of {@code latest} at {@code revision}. Throws {@code invalid_request} if there is none. */
    public static AnalyzerKind selectRevision(AnalyzerKind latest, int revision) {
        for (AnalyzerKind analyzer : AnalyzerKind.values()) {
            if (getName(analyzer).equals(getName(latest)) && getRevision(analyzer) == revision) {
                return analyzer;
            }
        }
        throw new TidemarkException(
                ErrorCode.INVALID_REQUEST,
                "'analyzer_revision' is " + revision + ", but the latest revision of analyzer '" + getName(latest)
                        + "' in this release is " + getRevision(latest));
    }
}
