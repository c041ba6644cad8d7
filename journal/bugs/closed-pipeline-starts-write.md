# A pipelined write starts after its client has closed the connection

**Found by** the independent tester of the last fixes of the write path. Both bugs remain of [N6](n6-delayed-http-request-undoes-later-ones.md), and need a client that pipelines
and sends no `commit_deadline_ts`. A write waits behind a search of 3 s, the client closes the connection and writes a newer text, and the old write then overwrites it.

**Causes**, in `ClientConnection.probeClient`:

- `closed_pipeline_starts_write`: the end of the stream is hidden behind later requests, and such a connection is probed only after a pause of the broker.
- `reused_probe_starts_write`: one probe serves all pipelined requests, although the first response to a closed socket is written without an error.

**Open.** No fix was tried. Probing before each change that has waited behind another request should cover both, at about 240 ms for each.

**Tests.** Two in `PipelinedChangeTest` are expected to fail. They race with the socket's reset, so they are marked as intermittent.
