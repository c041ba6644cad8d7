package io.tidemark.api;

import io.tidemark.api.proto.Failure;

/** A refusal with a stable code. It has no stack trace, because refusals are frequent under overload. */
public class TidemarkException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    public TidemarkException(ErrorCode code, String message) {
        super(message, null, false, false);
        this.code = code;
    }

    public static TidemarkException fromFailure(Failure failure) {
        return new TidemarkException(ErrorCode.parseWireName(failure.getCode()), failure.getMessage());
    }

    public ErrorCode getCode() {
        return code;
    }

    public Failure toFailure() {
        return Failure.newBuilder()
                .setCode(code.getWireName())
                .setMessage(String.valueOf(getMessage()))
                .build();
    }
}
