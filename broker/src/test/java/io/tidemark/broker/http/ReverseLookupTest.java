package io.tidemark.broker.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import org.junit.jupiter.api.Test;

class ReverseLookupTest {
    /** Helidon makes this call for each HTTPS connection. The system's resolver would return "localhost". */
    @Test
    void hostNameOfAPeerIsItsAddress() {
        assertThat(InetAddress.ofLiteral("127.0.0.1").getHostName()).isEqualTo("127.0.0.1");
    }

    @Test
    void namesStillResolve() throws Exception {
        assertThat(InetAddress.getByName("localhost").isLoopbackAddress()).isTrue();
    }
}
