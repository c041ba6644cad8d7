package io.tidemark.cli.recovery;

import io.tidemark.client.Document;
import io.tidemark.client.Patch;
import io.tidemark.index.segment.RowSource;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the intact data says about one id.
 *
 * @param document null if the id is deleted, or its text is lost; its own version is ignored
 * @param commitTs that of the live document as clients see it, or {@link #NO_COMMIT_TS}
 * @param version the highest client version in the intact data, or {@link RowSource#NO_VERSION}
 * @param isVersionCurrent false if a lost rows file may have had a higher version
 */
record RecoveredRow(
        String id, @Nullable Document document, long commitTs, State state, long version, boolean isVersionCurrent) {
    /** The id is deleted, or neither its text nor its last operation is known. No condition equals it. */
    static final long NO_COMMIT_TS = -1;

    enum State {
        /** The last operation that applied to the id is known. */
        CURRENT,
        /** The id is live, and its row is in a segment whose text file is lost. */
        TEXT_LOST,
        /** An operation in a lost rows file may have written or deleted the document, or made its write void. */
        UNCERTAIN,
        /** Also, the effect of a write after the lost range is unknown, so sending that range again does not restore the id. */
        UNRESOLVED
    }

    /** An id without any known version counts as one that is written without versions. */
    boolean isExact() {
        return state == State.CURRENT && (isVersionCurrent || version == RowSource.NO_VERSION);
    }

    /** Returns the row after an upsert, or after a delete if {@code written} is null. */
    RecoveredRow applyWrite(long writeTs, @Nullable Document written, @Nullable Long writtenVersion) {
        long liveTs = written == null ? NO_COMMIT_TS : writeTs;
        if (writtenVersion == null) {
            return new RecoveredRow(id, written, liveTs, State.CURRENT, version, isVersionCurrent);
        }
        boolean isVoid = written == null ? writtenVersion < version : writtenVersion <= version;
        if (isVoid) {
            return this;
        }
        if (isVersionCurrent || state == State.UNCERTAIN) {
            return new RecoveredRow(
                    id, written, liveTs, isVersionCurrent ? State.CURRENT : state, writtenVersion, isVersionCurrent);
        }
        // A lost version may have made this write void, and so have left the result of the previous one.
        return written == null
                ? new RecoveredRow(id, document, commitTs, State.UNRESOLVED, writtenVersion, false)
                : new RecoveredRow(id, written, writeTs, State.UNRESOLVED, writtenVersion, false);
    }

    RecoveredRow applyConditionalDelete(long ifCommitTs) {
        if (state == State.UNCERTAIN) {
            return markUnresolved().applyConditionalDelete(ifCommitTs);
        }
        return ifCommitTs != commitTs
                ? this
                : new RecoveredRow(
                        id,
                        null,
                        NO_COMMIT_TS,
                        state == State.UNRESOLVED ? state : State.CURRENT,
                        version,
                        isVersionCurrent);
    }

    /** A patch or a condition may have met a document of the lost range. */
    private RecoveredRow markUnresolved() {
        return new RecoveredRow(id, document, commitTs, State.UNRESOLVED, version, isVersionCurrent);
    }

    RecoveredRow applyPatch(long writeTs, Patch patch) {
        if (state == State.UNCERTAIN) {
            return markUnresolved().applyPatch(writeTs, patch);
        }
        if (commitTs == NO_COMMIT_TS || (patch.ifCommitTs() != null && patch.ifCommitTs() != commitTs)) {
            return this;
        }
        if (document == null) {
            return new RecoveredRow(id, null, writeTs, state, version, isVersionCurrent);
        }
        Map<String, Object> attributes = new LinkedHashMap<>(document.attributes());
        patch.attributes().forEach((name, value) -> attributes.compute(name, (_, _) -> value));
        Document patched = patch.vector() == null ? document : document.withVector(patch.vector());
        return new RecoveredRow(id, patched.withAttributes(attributes), writeTs, state, version, isVersionCurrent);
    }
}
