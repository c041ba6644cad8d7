# A hung process that resumed overtook its successor

**Found by** the independent tester of the fencing of superseded processes (`resumed_process_fences_successor`). It was never released. The machine of `log-0` hung, and a successor rejoined under its
DNS name. `log-2` went down, and the first process resumed. The successor then reopened its members and waited for `log-2`, so all writes stopped.

**Cause.** The peers kept their connections to the hung process until the keepalive failed, and wrote requests with the successor's generation into them. The resumed process took those requests
as proof that it had the address, and started a higher run. `log-1` recorded that run.

**Fix.** That of [unreachable-duplicate-stops-member.md](unreachable-duplicate-stops-member.md). The resumed process still starts a higher run, but `log-1` reaches the successor at the address and refuses that run.
The peer decides, because the resumed process may resolve its own name to itself.

**What remains.** By the code, a process that resumes before a peer's keepalive has failed, within 20 s, is the one that this peer reaches. It then overtakes the successor, and waits for a member that is down,
as after any restart.

**Cost.** None beyond that fix.

**Test.** `SupersededRunTest.duplicateThatNoPeerReachesDoesNotFenceTheMember` covers the refusal of the higher run. Only the tester's script covers the requests that waited in a socket.
