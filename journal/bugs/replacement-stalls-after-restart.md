# A replacement stalled if the old node died while another member restarted

**Status: open.**

**Found by** the independent tester of the log (`replacement_stalls_after_restart`). Writes and `replace-member` got 503 although three of four nodes ran.

**Cause.** The restarted member waited for the leaving one. Only the controller can mark that as lost, and it had no majority during that wait.

**Tried.** A [proof that the disk is current](n32-restart-beside-lost-member-stops-writes.md) passed the script, lost writes in other cases, and was removed. Asking a leaving
member only once is unsafe: it can lead, so it and the restarted member may have been the only holders of an entry. The runbook now names `exclude-member` for this case.

**Test.** `RestartBesideLostMemberTest` is expected to fail, for the cause that it shares with N32.
