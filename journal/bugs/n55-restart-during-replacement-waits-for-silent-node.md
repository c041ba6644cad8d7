# A restart during a replacement waited 10 s for a silent node

**Found by** the independent testers (`n55_restart_during_replacement_waits_for_silent_node`). Writes resumed 13 s after the start.

**Cause.** The controller's member asked the lost node with a timeout of 5 s, and then the shards' members did.

**Fix.** A member that [proves its disk to be current](n32-restart-beside-lost-member-stops-writes.md) does not ask it. I kept the timeout for a member without
that proof, as after a reboot: the lost node may have the only other copy of an entry, and a shorter wait would give up on a slow one.

**Cost.** See there.

**Test.** `RestartProofTest.memberRejoinsDuringTheReplacementOfASilentNode`.
