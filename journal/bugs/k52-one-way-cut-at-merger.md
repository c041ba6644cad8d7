# A one-way cut at a merger slowed reads for as long as it lasted

**Found by** the [simulation of the query tree](../query-path-tests.md). A merger that could not hear its roots, or could not send to its
readers, made reads take up to 364 ms.

**Cause.** Any message from a peer counted as proof that the stream works.

**Fix.** Each message of a reader or merger says how many batches the stream has delivered. If that count stays below the number sent, and
does not rise, for 300 ms and three messages, delivery is stalled. A root then skips that merger, and a merger reports that reader as
unreachable. The count catches up when the cut ends. No read is refused because of it.

**Cost.** A few bytes in each message. Reads that start before the stall is detected still wait for their hedge.

**Test.** `QueryTreeFaultTest.rootsBypassAMergerWithAOneWayCut`.
