package io.tidemark.broker.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.StoredDocument;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FieldSelectionAllocationTest {
    @Test
    void unselectedValuesAreNotParsed() {
        Attribute status = createAttribute("status", 1);
        Attribute owners = createAttribute("owners", 100);
        StoredDocument document = createDocument(status, createAttribute("tags", 100_000), owners);
        FieldSelection fields = new FieldSelection(false, Set.of(), false, Set.of("status", "owners", "absent"), false);
        assertThat(fields.trimDocument(document)).isEqualTo(createDocument(status, owners));
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

        long startBytes = threads.getCurrentThreadAllocatedBytes();
        fields.trimDocument(document);
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

        assertThat(allocatedBytes).isPositive().isLessThan(document.getSerializedSize());
    }

    private static Attribute createAttribute(String name, int elementCount) {
        Attribute.Builder attribute = Attribute.newBuilder().setName(name);
        attribute.getValueBuilder().getStringListBuilder().addAllValues(Collections.nCopies(elementCount, "a"));
        return attribute.build();
    }

    private static StoredDocument createDocument(Attribute... attributes) {
        return StoredDocument.newBuilder()
                .setAttributes(Attributes.newBuilder()
                        .addAllEntries(List.of(attributes))
                        .build()
                        .toByteString())
                .build();
    }
}
