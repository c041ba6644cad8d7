import ai.onnxruntime.OrtEnvironment;
import ai.onnxruntime.OrtException;
import ai.onnxruntime.OrtSession;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.langchain4j.model.embedding.onnx.AbstractInProcessEmbeddingModel;
import dev.langchain4j.model.embedding.onnx.OnnxBertBiEncoder;
import dev.langchain4j.model.embedding.onnx.PoolingMode;

/** The model's cost grows with the length, so only the start of a text is embedded. */
static final int MAX_CODE_POINT_COUNT = 200;

static final int CHUNK_TEXT_COUNT = 1000;

/** Writes one vector of 384 little-endian float32 components for each of the first lines of a workload's queries and documents. */
void main(String[] arguments) throws IOException, OrtException {
    Path directory = Path.of(arguments[0]);
    AbstractInProcessEmbeddingModel model = loadModel();
    embedLines(model, directory, "queries", "query", Integer.parseInt(arguments[2]));
    embedLines(model, directory, "load", "text", Integer.parseInt(arguments[1]));
}

/** Each inference runs on its caller's thread, which gives more texts a core than the runtime's own thread pool. */
AbstractInProcessEmbeddingModel loadModel() throws IOException, OrtException {
    ClassLoader resources = OnnxBertBiEncoder.class.getClassLoader();
    OrtEnvironment environment = OrtEnvironment.getEnvironment();
    OrtSession.SessionOptions options = new OrtSession.SessionOptions();
    options.setIntraOpNumThreads(1);
    OnnxBertBiEncoder encoder = new OnnxBertBiEncoder(
            environment,
            environment.createSession(
                    resources.getResourceAsStream("all-minilm-l6-v2-q.onnx").readAllBytes(), options),
            resources.getResourceAsStream("all-minilm-l6-v2-q-tokenizer.json"),
            PoolingMode.MEAN);
    return new AbstractInProcessEmbeddingModel(Runnable::run) {
        @Override
        protected OnnxBertBiEncoder model() {
            return encoder;
        }
    };
}

void embedLines(AbstractInProcessEmbeddingModel model, Path directory, String name, String field, int lineCount)
        throws IOException {
    try (MappingIterator<JsonNode> lines = new ObjectMapper()
                    .readerFor(JsonNode.class)
                    .readValues(directory.resolve(name + ".ndjson").toFile());
            OutputStream output = Files.newOutputStream(directory.resolve(name + ".f32"))) {
        for (int start = 0; start < lineCount && lines.hasNext(); start += CHUNK_TEXT_COUNT) {
            List<String> texts = new ArrayList<>();
            while (texts.size() < Math.min(CHUNK_TEXT_COUNT, lineCount - start) && lines.hasNext()) {
                texts.add(lines.next().get(field).asText());
            }
            for (byte[] vector :
                    texts.parallelStream().map(text -> embedText(model, text)).toList()) {
                output.write(vector);
            }
        }
    }
}

byte[] embedText(AbstractInProcessEmbeddingModel model, String text) {
    int[] codePoints = text.codePoints().limit(MAX_CODE_POINT_COUNT).toArray();
    // The model refuses a text without tokens.
    boolean hasToken = Arrays.stream(codePoints).anyMatch(Character::isLetterOrDigit);
    String prefix = hasToken ? new String(codePoints, 0, codePoints.length) : ".";
    float[] vector = model.embed(prefix).content().vector();
    ByteBuffer bytes = ByteBuffer.allocate(vector.length * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    bytes.asFloatBuffer().put(vector);
    return bytes.array();
}
