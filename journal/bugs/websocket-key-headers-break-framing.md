# Two obsolete headers consumed the start of the next request

`websocket_key_headers_break_framing`. **Found by** an independent tester. After a `GET` with `Sec-WebSocket-Key1` and `Sec-WebSocket-Key2`, a valid write
on the same connection got 400.

**Cause.** Netty gives such a request a body of 8 bytes, as a draft of WebSocket did. A proxy does not.

**Fix.** `RequestDecoder` treats every request without `Content-Length` and `Transfer-Encoding` as empty, and removes the first header, because
`HttpUtil.getContentLength` has the same rule. My first fix refused the pair with 400, although the request is valid HTTP.

**Cost.** None.

**Test.** `RequestFramingTest.neverTakesABodyFromTheNextRequest`.
