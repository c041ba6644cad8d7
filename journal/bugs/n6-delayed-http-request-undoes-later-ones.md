# A plain HTTP request that timed out undid later writes

**Found by** the independent tester of the clients (`n6_delayed_http_request_undoes_later_ones`); the manual listed it as a limit. A broker was paused for 15 s
with a write and a `DELETE` in its sockets. Their callers timed out, and wrote again through another broker. On resuming, the broker applied both.

**Cause.** A request's timeout started when the broker read it, and the broker executed requests whose connection was closed.

**Fix.** A change without `commit_deadline_ts` passes two checks after its body is read.

- **Pauses count against its timeout.** A tick every 100 ms sums the gaps of the monotonic and the wall clock. A request is charged the pauses since
  the last moment, before its head was read, at which three ticks had passed without one.
- **It does not start if its client has closed the connection.** TCP shows the same end of stream for a client that has only shut down its output and still
  waits, as `nc -N` does. The broker then sends the first four bytes of the response, 80 ms apart. A closed socket answers with a reset.

**Tried and rejected.**

| Option | Result |
|---|---|
| Asking the event loop for the end of stream | The test's `DELETE` still committed: the read that completes a request does not see the end behind it. The check now waits for one more poll. |
| Refusing every request at an end of stream | It would break clients that half-close, and only sometimes. |
| Refusing everything after any pause | A collection pause of a second would fail requests that have time left. |
| The kernel's time of the last data (`TCP_INFO`) | It is recent for a body that filled the window, and for a suspended machine. |

**What remains.** A proxy or a network that holds a request and keeps the connection open, or delivers the close later than the request, leaves no trace at the
broker. Only the sender knows when it gave up, so that case needs `commit_deadline_ts`.

**Cost.** Such a change waits for one more poll of its event loop. For 300 ms after a pause that exceeds its timeout, a new request is refused too.

**Tests.** `DelayGuardTest`, `LateRequestTest.aChangeDoesNotStartAfterItsClientHasClosedTheConnection`, `LateRequestTest.aClientThatHasOnlyEndedItsOutputIsServed`.
