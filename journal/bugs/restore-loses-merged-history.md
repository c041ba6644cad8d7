# A restored copy was not completed after a merge of history segments

**Found.** The independent tester of the operator's tools restored a copy that was seconds old. A history segment that had been
merged since was declared lost, and its partition was refused.

**Cause.** Only ordinary segments had merge records. A rebuild did not know which ended rows of its ancestors had moved to history
segments, so it dropped the history of its range.

**Fix.** Every flush and merge is recorded, and a repair writes exactly the rows of the damaged segment. A merge that splits off
history moves all ended rows of its range, so a row belongs elsewhere exactly if it began and ended within an ancestor that stores
no end (`RebuildPlanner`). The record of a history segment also names the older segments that its patches need. For a range
without a record, the rows of overlapping segments are subtracted.

**Test.** `HistoryRepairTest` compares 20 snapshots and the number of stored rows after each repair. `RepairModelTest` mixes
repairs, restores, a loss and `recover` on real processes.

**Cost.** One more small record in the controller for each plain flush and history segment, for as long as the log keeps it. A
history segment with patches or versions is still lost if the segments that preceded it are in neither the store nor the log.

**Rejected.** Replacing all overlapping history segments at once: one that is really lost would prevent the repair of current
documents. Repeating each merge in turn: the work grows with the number of flushes.
