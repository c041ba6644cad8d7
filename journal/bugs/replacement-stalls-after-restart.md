# A replacement stalled if the old node died while another member restarted

**Found by** the independent tester of the log (`replacement_stalls_after_restart`). Writes and `replace-member` got 503 although three of four nodes ran.

**Cause.** The restarted member waited for the leaving one. Only the controller can mark that as lost, and it had no majority during that wait.

**Fix.** The member [proves that its disk is current](n32-restart-beside-lost-member-stops-writes.md), and waits for nobody else. I rejected asking a leaving
member only once: it can lead, so it and the restarted member may have been the only holders of an entry.

**Cost.** See there. If the restart was a reboot, the wait remains, and the runbook names `exclude-member` for it.

**Test.** `RestartProofTest.memberRejoinsDuringTheReplacementOfASilentNode`.
