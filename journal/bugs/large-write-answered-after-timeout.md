# A large write was answered up to 2.2 s after its timeout

**Found by** the history checker, in three of eight runs of [R1's command](r1-resets-cut-nodes-off.md) on three saturated cores. Every late
write had about 350 KB.

**Cause.** A body of 32 KiB or more waits for a parser thread of low priority, and `timeout_ms` started only after the parse.

**Fix.** It starts when the body has been read, as documented.

That left a write whose `timeout_ms` is shorter than its parse, because the timeout is in the body: two writes with a `timeout_ms` of 3 were
refused after 1.2 and 2.4 s. Now `TimeoutScanner` finds the value in one pass over the bytes, and the request is refused at that deadline,
whether its parser waits or runs. The parser is interrupted, and can no longer reserve memory. Large searches and gets had the same fault and share the fix.
The scanner first gave up at a top-level name with an escape; it now decodes Unicode escapes when it compares a name.

**Cost.** A write that waits long for a parser has less time to commit. Each body is scanned once more. An invalid large body can get a timeout in place of
`invalid_request`.

**Tests.** `WriteTimeoutTest`, `TimeoutScannerTest` and `BodyParserTest.parserThatOutlivesItsDeadlineReservesNoMemory`.
