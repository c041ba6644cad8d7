# Objects that the store did not delete filled the controllers' heap (N80)

**Found by** the developers, from a lead. While the store refuses deletions, every merge adds its inputs to the controllers' list of retired objects. The check that
refuses writes before the controllers' heap is full did not count that list. A test shows the omission; I did not run a controller out of memory.

**Cause.** `ControllerState.estimateRetainedHeapBytes` counted only the cuts.

**Fix.** It adds 256 bytes for each retired object, a figure from the objects' layouts. Writes then get `overloaded`, with a message that names deletions, and so no new
objects are retired. Forgetting old entries would need no refusal, but erasures and the hold on replaced objects depend on them.

**Cost.** A cluster whose store never deletes stops accepting writes, where its controllers would have stopped.

**Test.** `ControllerStateTest.undeletedObjectsCountTowardsTheRetainedMemory`.

N80's other half is [a merge's native memory](n80-merge-exhausts-native-memory.md).
