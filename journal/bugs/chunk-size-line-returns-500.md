# A chunk extension or a malformed chunk size got 500

**Found by** the independent tester of the limits.

**Cause.** Helidon parses no chunk extension, and its unchecked exceptions counted as failures of the broker.

**Fix.** `RequestBody` accepts extensions and trailers, and refuses bad framing with 400 or 413. See [the main
entry](chunked-body-exhausts-broker.md) for the design and its cost.

**Test.** `RequestFramingTest.acceptsEveryChunkSyntaxAndKeepsTheConnection` and `refusesAMalformedChunkAndClosesTheConnection`.
