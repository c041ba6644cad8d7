package io.tidemark.verifier.reference;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Document;
import io.tidemark.client.Patch;
import io.tidemark.client.VersionedDelete;
import io.tidemark.client.WriteRequest;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class WriteResolverTest {
    private final WriteResolver resolver = new WriteResolver();

    private static WriteRequest createUpsert(Long version) {
        return WriteRequest.ofUpserts(List.of(new Document("t", "v" + version).withVersion(version)));
    }

    private static WriteRequest createDelete(long version) {
        return WriteRequest.ofVersionedDeletes(List.of(new VersionedDelete("t", version)));
    }

    @Test
    void deleteWinsATieAndOutlivesTheDocument() {
        assertThat(resolver.resolveWrite(1, createUpsert(0L)).upserts()).hasSize(1);
        assertThat(resolver.resolveWrite(2, createUpsert(0L)).upserts()).isEmpty();
        assertThat(resolver.resolveWrite(3, createDelete(0)).deletes()).hasSize(1);
        resolver.resolveWrite(4, createDelete(5));
        assertThat(resolver.resolveWrite(5, createUpsert(5L)).upserts()).isEmpty();
        assertThat(resolver.listVersionedDeletes()).containsExactly(new VersionedDelete("t", 5));
        assertThat(resolver.resolveWrite(6, createUpsert(null)).upserts())
                .extracting(Document::version)
                .containsExactly(5L);
        assertThat(resolver.resolveWrite(7, createDelete(4)).deletes()).isEmpty();
    }

    @Test
    void patchReplacesInPositionAppendsAndRemoves() {
        WriteRequest patch = WriteRequest.ofPatches(List.of(new Patch("t", Map.of("b", 5, "a", 0)).withRemoval("c")));
        assertThat(resolver.resolveWrite(1, patch).upserts()).isEmpty();
        resolver.resolveWrite(
                2,
                WriteRequest.ofUpserts(List.of(new Document("t", "", new TreeMap<>(Map.of("b", 1, "c", 2, "d", 3))))));
        assertThat(resolver.resolveWrite(3, patch).upserts().getFirst().attributes())
                .hasToString("{b=5, d=3, a=0}");
    }
}
