# Two processes could acknowledge as one member

**Found by** the independent tester of Raft, from the code, and reproduced in process. A member's address moved to a second process with an empty disk, as a DNS name does when a hung
machine is replaced, and the first process kept its connections. As a leader it went on committing. As a follower it completed a majority for an entry that the member at the
address never got. The second process and the third member are a majority too, without those entries.

**Cause.** The recovery guard bounds what the earlier process did before the peers replied, and assumed that it did nothing afterwards.

**Fix.** Each start of a member has a generation, and every Raft message carries its sender's, with the highest that the sender knows of each member. A peer records a starting run's
generation before it reads its status, and ignores lower ones from then on, in requests and in replies. A run acts only after every peer has recorded its generation as the highest.
So at each peer, whatever an earlier run contributed precedes the status that bounds the later one. Recording alone, with the last request winning, would not do: two runs that start
together could each win at one peer.

A generation is the wall clock, or above the highest known. A run that is too low learns that from a status and starts again, so no clock affects safety. A running member starts again only if a peer that
knows a higher generation still calls it. That was meant to let the process that the peers reach win, but it was not enough.
The corrections are in [new-node-fences-other-member.md](new-node-fences-other-member.md), [unreachable-duplicate-stops-member.md](unreachable-duplicate-stops-member.md) and
[resumed-process-fences-successor.md](resumed-process-fences-successor.md).

Generations were at first only in memory, which [was not enough](restarted-peers-forget-generations.md).

**Cost.** The generations in each Raft message. A member whose wall clock has gone back opens its log twice.

**Test.** `SupersededRunTest`.
