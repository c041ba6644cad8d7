# One chunked request without a key stopped a broker

**Found by** the independent tester of the limits. A chunk size line that never ends filled the heap, also after a 401.

**Cause.** Helidon 4.5.0 reads a size line without a bound and buffers each whole chunk, also when it only discards a refused body.
Its source shows more of the kind: a head that arrives byte by byte keeps an object for each byte, 16 KiB can hold thousands of
headers, and `Connection: close` closes nothing.

**Fix.** Helidon now sees only request heads. `RequestFramer` reads each head into one array, of at most 4 KiB of request line,
16 KiB of headers and 128 header lines. `RequestBody` reads both kinds of body from the socket with constant memory, and the framer
discards what a handler left, up to 1 GiB, before it reads the next head. If it cannot tell where the body ends, it closes the connection.
A broker also accepts only one connection for each 256 KiB of heap. That figure is an estimate from the buffer sizes, not a measurement.

**Options not taken.** Refusing chunked bodies would break clients that stream. Closing the connection after every refusal would
still leave the bug to any key holder, and a client that is still sending would get a reset instead of its error. A subclass of
`DataReader` could bound the size line, but not the chunk.

**Test.** `RequestFramingTest`. Without the fix, the broker waited for the end of the oversized lines and headers.

**Cost.** One copy of each head; not timed by itself. A broker with under 4 GiB of heap accepts fewer than 16,384 connections.
