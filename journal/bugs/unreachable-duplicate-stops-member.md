# A process that no peer reached stopped the member at its address

**Found by** the independent tester of the fencing of superseded processes (`unreachable_duplicate_stops_member`). It was never released. `log-0` had moved to a second machine under its
DNS name, `log-2` was down, and the first machine booted. The live `log-0` reopened its members and waited for `log-2`, so all writes stopped.

**Cause.** `log-1` recorded the duplicate's generation at its first status request. The live member was then superseded, and could overtake it only with a new run, which needs every peer's reply.

**Fix.** Before a peer records a generation above the highest that it knows, it calls the sender's address (`DuplicateDetector`). If the latest known run, or a later one, replies there and is not the caller,
the peer records nothing and returns no status. The caller's guard stays closed, so it cannot act. In every other case the peer records the generation first, as before. Safety thus does not depend on that call.

**Rejected, without being built.**
- The live member raises its generation without a new guard. It cannot know whether the duplicate has acted.
- Recording only a caller that the peer reaches. A member could then not start behind a one-way fault, or before a peer's DNS cache has expired.
- Refusing whenever another run replies. If each peer reached another of the two processes, neither could start.

**What remains.** A duplicate still fences a member that does not reply to that call within 2 s. A peer that is marked lost refuses no caller, because the caller would start without its status; it is asked last.

**Cost.** One more call for each peer at the start of a member, which takes 2 s if packets to its address are dropped or reach a hung process. A new process waits while the peers still reach the former one.

**Test.** `SupersededRunTest.duplicateThatNoPeerReachesDoesNotFenceTheMember`.
