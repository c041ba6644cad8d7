package io.tidemark.broker.api.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.proto.ChangeTopology;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class TopologyParserTest {
    @Test
    void eachRequestChangesOnlyItsOwnFields() {
        assertThat(TopologyParser.parseDrain(encodeBody("{'node': 'a'}")))
                .isEqualTo(ChangeTopology.newBuilder()
                        .setNodeName("a")
                        .setIsDraining(true)
                        .build());
        assertThat(TopologyParser.parseDrain(encodeBody("{'node': 'a', 'draining': false}")))
                .isEqualTo(ChangeTopology.newBuilder().setNodeName("a").build());
        assertThat(TopologyParser.parseReplicaCounts(encodeBody("{'vector': 3}")))
                .isEqualTo(ChangeTopology.newBuilder().setVectorReplicaCount(3).build());
        assertThat(TopologyParser.parseLogShardCount(encodeBody("{'count': 4}")))
                .isEqualTo(ChangeTopology.newBuilder().setLogShardCount(4).build());
    }

    @Test
    void refusalNamesTheField() {
        assertThatThrownBy(() -> TopologyParser.parseDrain(encodeBody("{'draining': true}")))
                .hasMessageContaining("'node' is required");
        assertThatThrownBy(() -> TopologyParser.parseReplicaCounts(encodeBody("{}")))
                .hasMessageContaining("'keyword' or 'vector' is required");
        assertThatThrownBy(() -> TopologyParser.parseReplicaCounts(encodeBody("{'keyword': 0}")))
                .hasMessageContaining("keyword");
        assertThatThrownBy(() -> TopologyParser.parseLogShardCount(encodeBody("{'count': 65}")))
                .hasMessageContaining("count");
    }

    private static byte[] encodeBody(String json) {
        return json.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    }
}
