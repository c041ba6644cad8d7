# A large write was answered up to 2.2 s after its timeout

**Found by** the history checker, in three of eight runs of [R1's command](r1-resets-cut-nodes-off.md) on three saturated cores. Every late
write had about 350 KB.

**Cause.** A body of 32 KiB or more waits for a parser thread of low priority, and `timeout_ms` started only after the parse.

**Fix.** It starts when the body has been read, as documented.

**What remains.** The timeout is in the body, so a write whose `timeout_ms` is shorter than its parse is refused only when the parse ends.
In one of five later runs, two writes with a `timeout_ms` of 3 were refused after 1.2 and 2.4 s.

**Cost.** A write that waits long for a parser has less time to commit.

**Test.** `WriteTimeoutTest`; its case for what remains is expected to fail.
