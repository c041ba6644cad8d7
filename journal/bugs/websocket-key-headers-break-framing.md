# Two obsolete headers consumed the start of the next request

`websocket_key_headers_break_framing`. **Found by** an independent tester. After a `GET` with `Sec-WebSocket-Key1` and `Sec-WebSocket-Key2`, a valid write
on the same connection got 400.

**Cause.** Netty gives such a request a body of 8 bytes, as a draft of WebSocket did. A proxy does not.

**Fix.** `RequestDecoder` refuses the pair and closes the connection. Overriding the decoder's length was rejected, because `HttpUtil.getContentLength` has the same rule.

**Cost.** Such a request gets 400.

**Test.** `RequestFramingTest.neverTakesABodyFromTheNextRequest`.
