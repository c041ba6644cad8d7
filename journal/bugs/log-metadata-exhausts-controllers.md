# A long log_retention filled the controllers' heaps

**Found** as a lead by the independent tester of the operator's tools: with `log_retention=25h`, a controller's live heap grew from 20
to 155 MiB over 113,000 manifest changes. With `-Xmx144m`, all three controllers exited with `OutOfMemoryError` after 70,000.

**Cause.** The controllers keep every cut and merge record of the retained log, because a restore needs them, and nothing limited their
size. All members have the same state, so they fail together. In a snapshot of that workload, a record had 182 bytes, and 5.2 times
that once parsed. On a busy machine, 199 MB of records took 1.4 s to serialize, which another thread does, and 4.1 s to parse.

**Fix.** The state counts those bytes. While their estimate exceeds a third of the leader's heap, or 3 GiB, the leader marks its cuts,
and brokers refuse writes with `overloaded`. Nothing is discarded, and the mark is not stored. With `-Xmx144m` and a 50 ms
`flush_interval`, writes stopped at 43,600 changes, a live heap of 95 MiB and a snapshot of 13 MB. Reads continued, all controllers
restarted from that snapshot, and writes resumed once `log_retention` was lowered.

**Not chosen.** Serialized records would be a quarter of the size, but still unbounded, and every garbage request would parse them.

**Tests.** `ControllerMemberTest.writesStopBeforeTheMergeRecordsFillTheHeap` and `ControllerMemoryTest`. `DamageRecordsTest` compares the
count with that of a restored snapshot at every entry.

**Cost.** A cluster whose heap is too small for its `log_retention` refuses writes until records expire or an operator acts. The list of
replaced objects is not counted; after 61 minutes, the copy hold keeps only those of one catalog backup in 15 minutes.
