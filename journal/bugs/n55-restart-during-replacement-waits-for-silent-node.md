# A restart during a replacement waited 10 s for a silent node

**Status: open.**

**Found by** the independent testers (`n55_restart_during_replacement_waits_for_silent_node`). Writes resumed 13 s after the start.

**Cause.** The controller's member asked the lost node with a timeout of 5 s, and then the shards' members did.

**Tried.** A [proof that the disk is current](n32-restart-beside-lost-member-stops-writes.md) passed the script, lost writes in other cases, and was removed. A shorter timeout
would give up on a slow node that has the only other copy of an entry. Sharing one failed request among a node's groups would halve the wait, and is untried.

**Test.** `RestartBesideLostMemberTest` is expected to fail, for the cause that it shares with N32.
