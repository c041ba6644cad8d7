# Every write of the clients has a commit deadline

**Problem.** With default options, an upsert that waited in a paused broker committed 20 s after the application had repeated it and
deleted the document. `timeout_ms` starts when a broker reads the request, and only `import` and `recover` set `commit_deadline_ts`.

**Decision.** Both clients send the last timestamp received, plus the monotonic time since, plus `timeout_ms`. After an unknown outcome,
they hold back later writes of the same ids until the cluster has returned a timestamp at or above that deadline.

**A wrong guess:** that the deadline suffices, because an attempt lasts 2 s longer. A proxy's 504 or a reset connection ends the attempt
at once, and timestamps stop while the controllers have no leader. In both cases the next write can precede the deadline. With the wait,
no clock affects the order of one client's writes.

The options were compared by reasoning; none was timed.

| Option | Outcome |
|---|---|
| First timestamp from the wall clock | Rejected: timestamps may lag it by a minute, and a client's clock can be hours ahead. |
| From `GET` of the collection | Rejected: it needs keyword readers, which a write does not. |
| From an empty write | Rejected: each short-lived process would add an entry to the change feed. |
| From the refusal of an empty write with deadline 0 | Chosen: no side effect, no further access, and brokers of 0.5.0 answer it. The end of the message is now a part of the API. |
| Delay the error until the deadline has passed | Rejected: during an outage the call could not end. |
| Hold back all later writes of the client | Rejected: one killed broker would stop an application for 5 s. |

**`FencedWriter` stays.** A new process cannot know the deadlines of a killed one. Without leases in the change feed, every import would
have to wait 10 s before its first write.

**Tests.** `TidemarkClientTest` and `test_transport.py`: the deadline's value, its renewal, and the wait.

**Drops and replacements** had the same gap: the broker started their deadline when it read the request, so a delayed `DELETE` dropped a
collection that had been created again. They now count as writes of all ids. A condition on `created_ts` would not suffice: a `PUT` succeeds
on the collection that still exists, and the delayed drop then removes the later writes. Their timestamp comes from the refusal of a
`replace` with deadline 0 and no source, because an empty write fails for a missing collection and under overload. `DelayedDropTest` has the case.
