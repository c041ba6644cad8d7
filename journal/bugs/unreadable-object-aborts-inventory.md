# An unreadable object hid missing objects from the inventory

**Found** as a lead by the independent tester of the operator's tools, and reproduced in a test with a symbolic link to itself.

**Cause.** A directory lists a file whose stat fails with size 0, so the inventory reads it. A failed read ended the inventory, and
discarded the findings in that partition. Other missing objects waited for the scrub, so `damaged_objects` could be empty after a restore.

**Fix.** The inventory checks and reports every other object, and then fails.

**Kept on purpose.** Such an inventory releases neither the log nor garbage: they may be the only sources for the object. The indexer's
warning names the file, and deleting it starts the repair. Counting a failed request as damage would turn an outage into a loss.

**Test.** `StoreInventoryTest.anUnreadableObjectHoldsTheLogButHidesNoMissingObject`.

**Cost.** If listings work and all reads fail, an inventory tries each unlisted object instead of one.
