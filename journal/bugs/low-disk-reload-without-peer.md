# A reader with a low disk reloaded a partition whose other replica was dead

**Found by** the independent tester of the operator's tools. Searches got `unavailable` during the reload.

**Cause.** `FullDiskReloader` took turns with the assigned readers, and did not check that one of them served the partition.

**Fix.** In its turn, the reader requests the controller's status, and reloads only if a live peer serves the partition and is at most 2 s behind it.

**Test.** `ReaderDiskSpaceTest`.

**Cost.** The disk stays low until the peer returns or a spare replaces it. A partition with only one assigned replica still reloads, because its disk
would otherwise stay low for ever.
