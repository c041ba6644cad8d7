package io.tidemark.client;

import java.io.IOException;
import java.io.OutputStream;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.io.entity.HttpEntityWrapper;

/** The JSON body of one attempt. A broker cannot have executed a request whose body was never sent. */
final class RequestBody extends HttpEntityWrapper {
    private boolean isUnsent;

    RequestBody(byte[] content) {
        super(new ByteArrayEntity(content, ContentType.APPLICATION_JSON));
        isUnsent = content.length > 0;
    }

    /** Returns true if there is content, and none of it has been written. */
    boolean isUnsent() {
        return isUnsent;
    }

    @Override
    public void writeTo(OutputStream output) throws IOException {
        isUnsent = false;
        super.writeTo(output);
    }
}
