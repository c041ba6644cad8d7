# A write that was sent as the port closed got no response

**Found by** the developers, as a stated limit of rolling restarts.

**Cause.** There are two races: a request on an idle connection that the broker is closing, and a connection that the kernel has
completed but the broker has not accepted.

**Fix of the first.** The broker writes `unavailable` to each idle connection, discards its input for 500 ms, and then closes it.
Whatever request was on its way reads that refusal, and is never executed. `RequestFramer` decides this between two requests. The
connection state `IDLE` would be wrong for it, because it begins before the previous response is certain to be complete.

**Fix of the second.** Closing a listening socket resets the connections in its accept queue. With 32 threads that reconnect for each
write and ignore the announcement, 9 of 20 stops lost a response. Java has no call that stops new handshakes while that queue is drained,
but Linux has one: `AcceptQueue` attaches a socket filter that drops SYN packets, and waits for the handshakes that have begun. It then
connects once itself, from the one port that the filter allows. The queue is FIFO, so when the server has closed that connection, it has
taken all earlier ones, and the port can close. No stop of 20 then lost a response.

Reading Helidon showed a narrower race: it could close a connection that the broker had not yet registered. The registration now comes first.

**Cost.** A client whose SYN is dropped learns only from its retransmission, after 1 s, that the port is closed.

**Not covered.** Other systems than Linux; a handshake that takes over 2 s; and a new connection that sends nothing for 10 s after the stop,
which is closed without a response. No write is executed in these cases.

**Tests.** `AcceptQueueTest`; `BrokerShutdownTest.refusesTheNextRequestOfAnIdleConnection` and `answersWritesOnConnectionsThatOpenAsThePortCloses`.
