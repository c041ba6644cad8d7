package io.tidemark.broker.api.admin;

import io.tidemark.broker.json.JsonInput;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/admin/accept-loss}.
 *
 * @param keepsOlderDocuments null if the request makes no choice
 */
public record LossRequest(
        List<String> segmentNames, @Nullable Boolean keepsOlderDocuments) {
    private static final int MAX_SEGMENT_COUNT = 10_000;

    public static LossRequest parseRequest(byte[] body) {
        return JsonInput.parseBody(body, input -> {
            List<String> segmentNames = null;
            Boolean keepsOlderDocuments = null;
            for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
                switch (name) {
                    case "segments" ->
                        segmentNames = input.readDistinctElements(MAX_SEGMENT_COUNT, JsonInput::readShortString);
                    case "older_documents" -> keepsOlderDocuments = input.isNull() ? null : readChoice(input);
                    default -> throw input.refuseField("segments or older_documents");
                }
            }
            if (segmentNames == null) {
                throw JsonInput.createFailure("'segments' is required; pass names from GET /v1/admin/losses");
            }
            return new LossRequest(segmentNames, keepsOlderDocuments);
        });
    }

    private static boolean readChoice(JsonInput input) {
        String choice = input.readShortString();
        if (!choice.equals("keep") && !choice.equals("delete")) {
            throw input.refuseValue("must be keep or delete, but is " + JsonInput.quoteText(choice));
        }
        return choice.equals("keep");
    }
}
