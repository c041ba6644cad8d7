# An old `drain NAME@ADDRESS` hid a later node from purges

**Found by** reading the code, and reproduced in a module test (`old_drain_hides_returned_node`). An operator drained a lost process by name and address. Later a reader ran there again, got partitions,
and stopped. A purge did not wait for its disk.

**Cause.** That drain was permanent. Unlike the drain of a name, it does not keep partitions off the node, and the status does not show it.

**Fix.** The controller ends such a drain as soon as a process is live at that name and address.

**Cost.** Entries have a new field. The drain must be repeated if that process goes away too.

**Test.** `ErasuresTest.theDrainOfAnAddressDoesNotHideALaterProcessAtThatAddress`.
