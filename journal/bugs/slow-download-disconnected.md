# A broker disconnected downloads that were fast enough

**Found by** the independent tester of the clients. While other requests waited for memory, a response read at 1 MB/s was closed,
although the limit is 256 kB/s.

**Cause.** The broker sees progress only when a socket write returns. Linux grows a send buffer to 4 MiB, and wakes the writer only
when a third of it is free.

**Fix.** The send buffer is fixed at 384 KiB. Bytes beyond it, which have reached the client, earn up to 2 s of credit, because a
receive window also reopens in steps. Credit for a 4 MiB buffer would instead have let a client that reads nothing hold memory for 16 s.

**Cost.** One connection carries at most 384 KiB for each round trip. A stalled download holds its memory up to 2 s longer.

**Test.** `StalledClientTest`.
