# After both peers restarted, two processes of one member committed

`restarted_peers_forget_generations`. **Found by** the author of the [fencing of runs](superseded-process-acknowledges.md), from the code, and reproduced in process. A member's
address had moved to a second process while the first kept running. Both peers restarted and accepted the first process. One of them then reached only the second.
Both pairs elected a leader and committed.

**Cause.** The generations were only in memory, so neither peer knew that the first process was superseded.

**Fix.** A peer stores the generations before it replies to a starting run, and a run stores those that it has learned once all peers have replied (`KnownGenerations`).
A restarted member has them from its own disk and from the other peer's status, so one of the two disks may be old or empty.

**Not enough.** A [second round of status requests](excluded-peer-starts-waiting-process.md) tells each peer what the first has shown, and needs no file. It does not help if both peers reach the first process.

**What remains.** A disk that fails or stalls that write for 2 s counts as an old one: the reply is sent, so that it keeps no other member from starting.

**Cost.** A file of 4 kB in each group's directory. Each start of a member waits for one fsync at each peer.

**Test.** `SplitAddressTest`. Without the fix, both processes committed in all three cases.

## Two lesser leads

| Lead | Cause and fix | Test |
|---|---|---|
| A member whose wall clock went back warned of a second process | A starting run that met a higher generation warned. Only a run that has had all replies warns now, and an intact disk has the previous generation. | `RecoveryAdviceTest.startingMemberWithALowGenerationWarnsOfNoSecondProcess` |
| A member that was opened again forgot `--accept-data-loss`, and its group elected no leader | The exclusion lasts as long as the process, but the acceptance ended with the run. The next run now inherits it, unless a later entry was applied. | `LogCompletenessTest.acceptedLossOutlivesAReopeningOfTheMember` |

A member that is opened again still forgets its departed members. They are a claim about its log, which the repair at a start can shorten.
