package io.tidemark.cli.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.recovery.RecoveredRow.State;
import io.tidemark.client.DenseVector;
import io.tidemark.client.Document;
import io.tidemark.client.Patch;
import io.tidemark.index.segment.RowSource;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecoveredRowTest {
    private static final Document DOCUMENT = new Document("a", "refund").withVector(DenseVector.of(1, 0));

    @Test
    void conditionsFollowTheTimestampOfTheLastAppliedOperation() {
        RecoveredRow row = createRow(DOCUMENT, State.CURRENT);
        Patch patch = Patch.ofVector("a", DenseVector.of(0, 1));
        assertThat(row.applyPatch(20, patch.withIfCommitTs(9))).isEqualTo(row);

        RecoveredRow patched = row.applyPatch(20, patch.withIfCommitTs(10));
        assertThat(patched.document()).isEqualTo(DOCUMENT.withVector(patch.vector()));
        assertThat(patched.applyConditionalDelete(10)).isEqualTo(patched);
        assertThat(patched.applyConditionalDelete(20).document()).isNull();
        assertThat(patched.applyWrite(30, DOCUMENT, null)
                        .applyConditionalDelete(20)
                        .document())
                .isEqualTo(DOCUMENT);
    }

    @Test
    void conditionalDeleteMakesARowExactOnlyIfItsLastOperationIsKnown() {
        RecoveredRow withoutText = createRow(null, State.TEXT_LOST).applyPatch(20, new Patch("a", Map.of()));

        assertThat(withoutText.applyConditionalDelete(10).state()).isEqualTo(State.TEXT_LOST);
        assertThat(withoutText.applyConditionalDelete(20).isExact()).isTrue();
        assertThat(createRow(DOCUMENT, State.UNCERTAIN)
                        .applyConditionalDelete(10)
                        .isExact())
                .isFalse();
    }

    @Test
    void aDeleteThatMayBeVoidKeepsTheDocumentForTheReport() {
        RecoveredRow row = new RecoveredRow("a", DOCUMENT, 10, State.CURRENT, RowSource.NO_VERSION, false);

        RecoveredRow deleted = row.applyWrite(20, null, 5L);

        assertThat(deleted.document()).isEqualTo(DOCUMENT);
        assertThat(deleted.isExact()).isFalse();
        assertThat(deleted.applyWrite(30, null, null).state()).isEqualTo(State.CURRENT);
    }

    @Test
    void aConditionalWriteOfADocumentInTheLostRangeIsUnresolved() {
        RecoveredRow absent =
                new RecoveredRow("a", null, RecoveredRow.NO_COMMIT_TS, State.UNCERTAIN, RowSource.NO_VERSION, false);

        assertThat(absent.applyPatch(20, new Patch("a", Map.of())).state()).isEqualTo(State.UNRESOLVED);
        assertThat(absent.applyConditionalDelete(10).state()).isEqualTo(State.UNRESOLVED);
    }

    private static RecoveredRow createRow(@Nullable Document document, State state) {
        return new RecoveredRow("a", document, 10, state, RowSource.NO_VERSION, true);
    }
}
