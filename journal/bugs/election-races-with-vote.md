# A candidate's new term raced with its vote for another member

**Found by** a developer, when `cluster up` failed once in a recovery scenario.

**Symptom.** A controller of a new cluster exited with `NoSuchFileException` for `raft-meta.tmp`.

**Cause.** `LeaderElection` of Ratis 3.3.1 synchronizes on a wrapper of the server, and votes on the server itself. Two threads could therefore change the
term and the vote at once, and both wrote the same temporary file. The stored vote could also differ from the granted one. This is inferred from the source
and the stack trace; the exit was not reproduced.

**Fix.** During the pre-vote, `RatisInternals.synchronizeElection` replaces the wrapper with one that raises the term under the server's monitor, and only if the
election is still the current one. Taking the wrapper's monitor around a vote would deadlock, because a vote waits for the election's thread.

**Test.** `ElectionRaceTest`.

**Cost.** One more dependency on private fields of Ratis.
