# Waiting searches with large filters stopped a broker

**Found by** the independent tester of limits. Ten batches of 256 searches, each with 8,000 filter values and a future `min_ts`,
ended a broker with `OutOfMemoryError`.

**Cause.** A request reserved four times its body, but a value of 4 bytes becomes three objects. The first 128 KiB of each request
were not counted either, and a broker runs up to 16,384 batched requests.

**Fix.** `BodyParser` estimates the objects of each parsed search, get and write, and reserves them without waiting. If that fails,
it discards them, waits with only the body, and parses again. Objects of 4 to 128 KiB come from a pool of their own, a twelfth of the
heap, so large requests cannot refuse small ones; once that pool is empty, they count like the rest.

**Cost.** A second parse while memory is short. Such requests can now wait, or get `overloaded`.

**Test.** `BodyParserTest`.
