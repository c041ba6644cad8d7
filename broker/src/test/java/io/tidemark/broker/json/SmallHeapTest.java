package io.tidemark.broker.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.broker.api.search.ReadParser;
import io.tidemark.broker.api.write.WriteParser;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The broker reserves four times a body's size. The parsers must refuse over-limit input within that. */
class SmallHeapTest {
    /** Each line is a parser, the start of a body, the part that repeats with its index for #, and the end. */
    private static final String BODIES = """
            search | {'query':'                                        | a     | '}
            search | {'query':'                                        | 東    | '}
            search | {'query':'a','cursor':'                           | A     | '}
            search | {'query':'a','mode':'                             | 東    | '}
            search | {'query':'a','limit':'                            | 東    | '}
            search | {'query':'a','limit':                             | 1     | }
            search | {'                                                | a     | ':1}
            search | {'query':'a','vector':[                           | 0,    | 0]}
            search | {'query':'a','facets':[                           | '#',  | '']}
            search | {'query':'a','fields':[                           | 'attributes.#', | 'text']}
            search | {'query':'a','sort':{'field':'                    | a     | '}}
            search | {'query':'a','filter':                            | {'not': | {}
            search | {'query':'a','filter':{'or':[                     | {'or':[]}, | {'or':[]}]}}
            search | {'query':'a','filter':{'field':'f','in':[         | '#',  | 1]}}
            get    | {'ids':[                                          | '#',  | 'a']}
            write  | {'deletes':[                                      | {'id':'#'}, | 'a']}
            write  | {'patches':[{'id':'a','attributes':{              | '#':null, | 'a':1}}]}
            write  | {'upserts':[{'id':'                               | a     | '}]}
            write  | {'upserts':[{'id':'a','text':'                    | a     | 東'}]}
            write  | {'upserts':[{'id':'a','text':'','attributes':{'a':[ | '', | '']}}]}
            """;

    @Test
    void refusesTheLargestBodiesInAHeapOfFourTimesTheirSize(@TempDir Path directory) throws Exception {
        Path output = directory.resolve("output");
        Process process = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-Xmx" + 4 * Limits.MAX_REQUEST_BYTES,
                        "-XX:+UseG1GC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        SmallHeapTest.class.getName())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            assertThat(process.waitFor(2, TimeUnit.MINUTES)).isTrue();
            assertThat(process.exitValue()).as(Files.readString(output)).isZero();
        } finally {
            process.destroyForcibly();
        }
    }

    public static void main(String[] arguments) {
        byte[] body = new byte[Limits.MAX_REQUEST_BYTES];
        BODIES.lines().forEach(line -> {
            System.out.println(line);
            String[] columns = line.replace('\'', '"').split(" +\\| ", -1);
            fillBody(body, columns[1], columns[2], columns[3]);
            Consumer<byte[]> parser = switch (columns[0]) {
                case "search" -> ReadParser::parseSearch;
                case "get" -> ReadParser::parseGet;
                default -> WriteParser::parseWrite;
            };
            try {
                parser.accept(body);
                throw new AssertionError("The body was accepted");
            } catch (TidemarkException e) {
                System.out.println(e.getMessage());
                assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
                assertThat(e.getMessage()).hasSizeLessThan(1_000);
            }
        });
    }

    private static void fillBody(byte[] body, String start, String repeated, String end) {
        Arrays.fill(body, (byte) ' ');
        ByteBuffer buffer = ByteBuffer.wrap(body).put(start.getBytes(UTF_8));
        byte[] constant = repeated.contains("#") ? null : repeated.getBytes(UTF_8);
        for (int index = 0; buffer.remaining() > 100; index++) {
            buffer.put(
                    constant != null
                            ? constant
                            : repeated.replace("#", Integer.toString(index)).getBytes(UTF_8));
        }
        buffer.put(end.getBytes(UTF_8));
    }
}
