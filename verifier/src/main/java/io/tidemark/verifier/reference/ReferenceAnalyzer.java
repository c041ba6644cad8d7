package io.tidemark.verifier.reference;

import io.tidemark.client.Analyzer;
import io.tidemark.client.CollectionSettings;
import java.util.Objects;

/** An analyzer at one of its revisions. */
public record ReferenceAnalyzer(Analyzer name, int revision) {
    static final ReferenceAnalyzer STANDARD = selectLatest(Analyzer.STANDARD);

    public static ReferenceAnalyzer selectLatest(Analyzer name) {
        return new ReferenceAnalyzer(name, name == Analyzer.STANDARD || name == Analyzer.ENGLISH ? 1 : 2);
    }

    /** Applies the server's defaults. */
    public static ReferenceAnalyzer fromSettings(CollectionSettings settings) {
        Analyzer name = Objects.requireNonNullElse(settings.analyzer(), Analyzer.MULTILINGUAL);
        Integer revision = settings.analyzerRevision();
        return revision == null ? selectLatest(name) : new ReferenceAnalyzer(name, revision);
    }

    boolean isMultilingual() {
        return name == Analyzer.MULTILINGUAL || name == Analyzer.MULTILINGUAL_ENGLISH;
    }

    boolean hasStemming() {
        return name == Analyzer.ENGLISH || name == Analyzer.MULTILINGUAL_ENGLISH;
    }
}
