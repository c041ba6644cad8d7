# All incomplete replicas reloaded at once

**Found** by reading [the fix for K23](k23-lost-segment-refuses-partition.md), and shown in a test. The repair of a lost segment refused the
collections that had never needed it.

**Cause.** A replica that lacks a segment must reload after the repair, and each did so as soon as it saw the manifest.

**Fix.** The lane's first reader reloads at once. Another waits until a peer reports a complete replica, or for 20 s for each reader before it.

**Test.** `LostSegmentTest.theSecondReplicaServesUntilTheFirstHasHadTimeToReload`.

**Cost.** The repaired collections have fewer replicas meanwhile. Reloads of over 20 s still overlap.

**After an accepted loss** all replicas still reloaded at once, because each has documents that it removed. Such a replica now counts as incomplete: it refuses
the loss's collections, and serves the others until its turn. The test is `theSecondReplicaServesOtherCollectionsWhileTheFirstReloadsAfterAnAcceptedLoss`.
