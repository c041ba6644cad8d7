package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.HandlerRegistry;
import io.grpc.ServerMethodDefinition;
import io.tidemark.api.cluster.ClusterId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RpcNamespaceTest {
    @Test
    void aCallOfAnotherProtocolVersionReachesNoHandler() {
        ClusterId clusterId = ClusterId.fromCursorKey(ByteString.copyFromUtf8("key"));
        List<String> handledNames = new ArrayList<>();
        HandlerRegistry registry = new RpcNamespace(clusterId).restrictServices(new HandlerRegistry() {
            @Override
            public ServerMethodDefinition<?, ?> lookupMethod(String name, String authority) {
                handledNames.add(name);
                return null;
            }
        });

        registry.lookupMethod(clusterId + ".tidemark.Reader/Old");
        registry.lookupMethod(clusterId + ".v2.tidemark.Reader/Release060");
        registry.lookupMethod(clusterId + ".v3.tidemark.Reader/Current");
        registry.lookupMethod(clusterId + ".v30.tidemark.Reader/Later");

        assertThat(handledNames).containsExactly("tidemark.Reader/Current");
    }
}
