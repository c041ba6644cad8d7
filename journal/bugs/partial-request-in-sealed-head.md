# A reader could seal and restore half of a request

**Found by** the developers, from a lead, and reproduced only in process. A request failed after its first operation, as a patch does that reads a damaged
block. The task of another collection's backlog then sealed the head, and the partition's applied timestamp rose to that request.

**Cause.** The replica retires after such an exception, but its seals and its manifest installation go on until the supervisor closes it. They took the head
for whole requests. The run also qualified for the delta's checkpoint, so a process that restarted before the close would have skipped the rest of the request.

**Fix.** `PartitionState` marks a request while it appends it. If the mark remains, the partition accepts no further mutations and publishes no sources,
so neither the applied timestamp nor the checkpoint can move. Earlier snapshots stay right. Undoing the operations would need a removal in each component's head.

**Cost.** None: the replica was reloaded anyway.

**Tests.** `PartialRequestTest`.
