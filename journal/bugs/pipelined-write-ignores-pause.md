# A pipelined write that waited through a pause undid a later write

**Found by** the independent tester of the controller's commands (`pipelined_write_ignores_pause`). A broker was paused for 8 s with a search and a write
in one socket. The write, with `timeout_ms` 2000, committed after the search, and overwrote a newer text.

**Cause.** The fix of [late requests](n6-delayed-http-request-undoes-later-ones.md) assumed that every waiting request is read within 300 ms of a pause.
A pipelined one is decoded only after the previous response. The check for a closed connection also missed an end of stream behind further requests.

**Fix.** If a connection has buffered input or is not being read when a response ends, its next request is charged the same pauses as the previous one.
That lasts until a poll finds no further request. A change that is charged any pause, and has input behind it, probes its client as at an end of stream.

**Rejected.** Ending the charge after as many bytes as the receive buffer holds: more can have waited in the sender's socket.

**Cost.** After a pause, a connection whose pipeline never empties stays charged, and its first change waits about 240 ms for the probe.
Requests with `commit_deadline_ts` are not affected.

**Test.** `PipelinedChangeTest`.
