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
 * @param version the highest client version in the intact data, or {@link RowSource#NO_VERSION}
 * @param isVersionCurrent false if a lost rows file may have had a higher version
 */
record RecoveredRow(String id, @Nullable Document document, State state, long version, boolean isVersionCurrent) {
    enum State {
        /** The last operation that applied to the id is known. */
        CURRENT,
        /** The id is live, and its row is in a segment whose text file is lost. */
        TEXT_LOST,
        /** An operation in a lost rows file may have replaced or deleted the document, or made its write void. */
        UNCERTAIN
    }

    /** An id without any known version counts as one that is written without versions. */
    boolean isExact() {
        return state == State.CURRENT && (isVersionCurrent || version == RowSource.NO_VERSION);
    }

    /** Returns the row after an upsert, or after a delete if {@code written} is null. */
    RecoveredRow applyWrite(@Nullable Document written, @Nullable Long writtenVersion) {
        if (writtenVersion == null) {
            return new RecoveredRow(id, written, State.CURRENT, version, isVersionCurrent);
        }
        boolean isVoid = written == null ? writtenVersion < version : writtenVersion <= version;
        return isVoid
                ? this
                : new RecoveredRow(
                        id,
                        written,
                        isVersionCurrent ? State.CURRENT : State.UNCERTAIN,
                        writtenVersion,
                        isVersionCurrent);
    }

    RecoveredRow applyPatch(Patch patch) {
        if (document == null) {
            return this;
        }
        Map<String, Object> attributes = new LinkedHashMap<>(document.attributes());
        patch.attributes().forEach((name, value) -> attributes.compute(name, (_, _) -> value));
        return new RecoveredRow(id, document.withAttributes(attributes), state, version, isVersionCurrent);
    }
}
