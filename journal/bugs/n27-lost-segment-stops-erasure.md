# One lost segment kept the deleted data of all partitions

**Found by** the developers as a stated limit, and reproduced by the independent tester of backups (`n27_lost_segment_stops_erasure`). A document of partition 1
stayed in the store beyond `max_erasure_delay` while a segment of partition 0 was lost.

**Cause.** Any damage held every earlier checkpoint with all of its segments, and all orphans.

**Fix.** `DamageHold` selects what the damaged segments can need: their partitions, the sources of a reindex, and their collections in a checkpoint that predates the segment,
from which `recover` can take them whole. All orphans still stay: [selecting them lost data](restored-copy-loses-recreated-collection.md). Holding just the damaged partitions would break up a restored copy.

**What remains.** The log is shared, so a lost segment holds all of it for an hour, and afterwards from the segment's own first record, if that is left: those
records may be the only copy. A held segment can have rows of other collections. No erasure or purge is confirmed while any of this remains.

**Cost.** The orphan scan runs every 30 s while it has kept an object.

**Test.** `StoreFaultSimulationTest.aLostSegmentHoldsNoReplacedObjectOfAnotherPartition`. That simulation required every object of every earlier checkpoint to stay,
which is this bug. It now requires those of the damaged partitions and collections.
