# A follower behind a slow link never received a large entry

**Found by** the independent tester of faults. At 16 Mbit/s, one write of 15 MB left a follower behind for good, and the loss of the other
follower then stopped all writes.

**Cause.** An append or a snapshot chunk failed after 5 s, however much had arrived, and was sent again from its start. Two related
mistakes: a follower heard no heartbeat while it received an entry, so two slow followers deposed their leader; and a socket held
megabytes of unsent data, ahead of the heartbeats of other groups.

**Fix.**

- A follower reports every 50 ms that more of the request has arrived (`InboundProgress`), and each report restarts the timeout.
  Snapshot chunks use the same kind of stream.
- After the first report, the leader sends a heartbeat beside the request every 100 ms. It has no entries and no commit index, and its reply is
  ignored, so its order relative to the request does not matter.
- On Linux, a socket holds about 128 KiB of unsent data (`TCP_NOTSENT_LOWAT`), so HTTP/2 can interleave the streams.

**Cost.** The Raft protocol changed. A request that arrives within 50 ms causes no extra message. The effect of the socket limit on
throughput was not measured.

**Test.** `SlowFollowerTest`. Its first version passed without the fix: socket buffers held the rest of a 7 MB entry, so the
cancellation arrived after it.
