# A few large gets stopped a broker for all collections

**Found by** the independent tester of the clients. Beside one get of 10,000 vectors for each core, read by fast clients, another collection's searches stalled for over 1 s.

**Cause.** A response is encoded on its request's virtual thread, which released its carrier thread only when the socket was full.

**Fix.** A connection parks briefly after each 256 KiB that it reads or writes (`CarrierThreads`), whatever the route.

**Test.** `ClientConnectionTest`. **Cost.** One thread switch for each 256 KiB.

**Later.** With [Netty](../request-path.md), a response parks for the event loop after each 64 KiB, which replaces that pause.
