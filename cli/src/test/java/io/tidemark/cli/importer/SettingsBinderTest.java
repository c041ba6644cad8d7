package io.tidemark.cli.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.CollectionSettings;
import io.tidemark.client.Document;
import io.tidemark.client.VersionUnit;
import java.util.List;
import org.junit.jupiter.api.Test;

class SettingsBinderTest {
    @Test
    void theVersionUnitOfAnExportAppliesOnlyToItsOwnRows() {
        SettingsBinder binder = new SettingsBinder(
                new CollectionImport.Options("tickets", CollectionSettings.DEFAULT, List.of(), false, null),
                () -> true,
                settings -> settings.withVersionUnit(VersionUnit.MILLISECONDS));
        Document document = new Document("1", "refund").withVersion(7L);
        binder.requireSettings("export.jsonl", CollectionSettings.DEFAULT.withVersionUnit(VersionUnit.MICROSECONDS));

        assertThatThrownBy(() -> binder.bindOperation(new Operation(document, false, "export.jsonl", 2)))
                .hasMessageContaining("the export's version_unit");
        assertThat(binder.bindOperation(new Operation(document, false, "later.csv", 2))
                        .document())
                .isEqualTo(document);
    }
}
