# A member that only lagged advised `recover`

**Found by** the independent tester of Raft, twice in one history. A member that was catching up, or was cut off, logged that it could not lead, and named `tidemark recover`.

**Cause.** The warning compared the member's log with the sequenced entry, and ignored what the other members had.

**Fix.** The member warns after its round of status requests. It says nothing if a peer is ahead of it, and names the peers that do not reply. It advises `recover` only if every
peer has replied with no later entry, or has been excluded.

**Cost.** None.

**Test.** `RecoveryAdviceTest`.
