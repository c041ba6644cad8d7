# A write that is sent as the port closes gets no response

**Found by** the developers, as a stated limit of rolling restarts.

**Cause.** There are two races: a request on an idle connection that the broker is closing, and a connection that the kernel has
completed but the broker has not accepted.

**Fix of the first.** The broker writes `unavailable` to each idle connection, discards its input for 500 ms, and then closes it.
Whatever request was on its way reads that refusal, and is never executed. `RequestFramer` decides this between two requests. The
connection state `IDLE` would be wrong for it, because it begins before the previous response is certain to be complete.

**The second remains.** Closing a listening socket resets the connections in its accept queue, and Java has no call that stops new
handshakes while that queue is drained. With 32 threads that reconnect for each write and ignore the announcement, 9 of 20 stops
lost a response. Such a write is never executed, but its client cannot know that. `Expect: 100-continue` or a [commit
deadline](k11-paused-broker-overwrites-import.md) resolves it.

**Tests.** `BrokerShutdownTest.refusesTheNextRequestOfAnIdleConnection`; `answersWritesOnConnectionsThatOpenAsThePortCloses` is an
expected failure.
