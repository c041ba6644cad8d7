# A salvage ignored a partial repair that ended during its run

**Found by** the independent tester of repairs, by reading (`salvage_races_partial_repair`). The salvage omitted the lost segment's rows, and `--replace` then replaced a collection that was whole again.

**Cause.** A run advances to a newer checkpoint if that lacks a damaged segment, but a partial repair leaves the segment in the manifest. A run that had advanced for another reason
could also read excluded and repaired collections together, without the substitutes.

**Fix.** The run advances if one of its collections no longer needs the segment. If it finds damage while it reads both kinds of collection together, it stops, and asks for a repeat, which groups them anew.
A repair that ends after the partition was read is not noticed, as with objects that return then.

**Cost.** Such a run must be repeated.

**Test.** `RecoverySourceTest.aPartialRepairDuringTheRunIsNoLoss`.
