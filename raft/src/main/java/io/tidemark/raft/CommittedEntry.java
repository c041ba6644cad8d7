package io.tidemark.raft;

/** An entry that is known to be committed, so that every later leader must have it. */
public record CommittedEntry(long term, long index) {
    public static final CommittedEntry NONE = new CommittedEntry(-1, -1);

    /** Returns true if a log that ends with the given entry cannot hold this one. */
    boolean isMissingFromLog(long lastEntryTerm, long lastEntryIndex) {
        return index >= 0 && (lastEntryTerm < term || lastEntryIndex < index);
    }
}
