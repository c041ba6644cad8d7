package io.tidemark.broker.query;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.query.Deadline;
import io.tidemark.text.TermMatcher;

/** Ends the analysis of a page's documents at the deadline, also within one long text. Confined to one thread. */
public final class AnalysisDeadline {
    private static final int TOKENS_PER_CHECK = 1_024;

    private final Deadline deadline;
    private final String optionNames;
    private int tokenCount;

    public AnalysisDeadline(Deadline deadline) {
        this(deadline, "'highlight' or 'explain'");
    }

    /** @param optionNames the search's options that need the analysis */
    public AnalysisDeadline(Deadline deadline, String optionNames) {
        this.deadline = deadline;
        this.optionNames = optionNames;
    }

    /** Throws {@code deadline_exceeded} once the deadline has passed. */
    public void checkExpiry() {
        if (deadline.getRemainingNanos() <= 0) {
            throw new TidemarkException(
                    ErrorCode.DEADLINE_EXCEEDED,
                    optionNames + " did not finish within timeout_ms " + deadline.timeoutMs()
                            + "; raise it, or lower 'limit'");
        }
    }

    TermMatcher.Visitor wrapVisitor(TermMatcher.Visitor visitor) {
        return (term, satisfiesPrefix, start, end) -> {
            if (++tokenCount % TOKENS_PER_CHECK == 0) {
                checkExpiry();
            }
            visitor.visitToken(term, satisfiesPrefix, start, end);
        };
    }
}
