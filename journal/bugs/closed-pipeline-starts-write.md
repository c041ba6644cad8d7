# A pipelined write starts after its client has closed the connection

**Found by** the independent tester of the last fixes of the write path. Both bugs remained of [N6](n6-delayed-http-request-undoes-later-ones.md), and need a client that pipelines
and sends no `commit_deadline_ts`. A write waits behind a search of 3 s, the client closes the connection and writes a newer text, and the old write then overwrites it.

**Causes**, in `ClientConnection.probeClient`:

- `closed_pipeline_starts_write`: the end of the stream is hidden behind later requests, and such a connection is probed only after a pause of the broker.
- `reused_probe_starts_write`: one probe serves all pipelined requests, although the first response to a closed socket is written without an error.

A test of a tester's lead showed a third case: a TLS `close_notify` behind 100 pipelined requests was not seen either.

**Fix.** A connection on which a request has arrived before the previous one was answered accepts no change without a deadline, and the error says to send one.
On any other connection no input precedes the end of the stream, so one poll finds it, and each request has its own probe. The shared probe, the tracking of a
backlog and the probe after a pause are deleted. Up to 16 bytes of empty lines behind a request are not a request: `printf | nc` and old clients send them.

**Rejected.** A probe before each change that has waited: it costs 240 ms for each, and cannot see a `close_notify`, after which TCP accepts the probe's bytes.

**Cost.** A client that pipelines changes must send `commit_deadline_ts`. No manual described pipelining, and RFC 9112, section 9.3.2, advises against it after a `POST`.

**Tests.** `PipelinedChangeTest` and `TlsCloseTest.aChangeDoesNotStartAfterCloseNotify` failed without the fix. `RequestFramingTest` now sends its pipelined writes with a deadline.
