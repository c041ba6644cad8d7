# A return to a backup with a slow wall clock repeated timestamps

**Found by** the developer of [the skip](cursor-and-feed-cross-restore.md), and reproduced on processes whose clocks were an hour behind.

**Symptom.** A new write committed 29 s below a feed consumer's position. The feed answered 200 without it.

**Cause.** Only the wall clock bounded the abandoned timestamps, although every node that kept its disk had seen them.

**Fix.** Each node records its latest cut and 16 epochs in the file `last-cut`. Before it starts a role, it finds where that history diverges from
the controllers'. Unless they have skipped its cut, it reports the range from there to a minute after the cut. The controllers skip beyond the range,
and brokers refuse every position in it, also those that the new history has issued meanwhile. The feed checks after its read too. The last write
would not do as the bound, because idle cuts advance a consumer.

`gc_horizon_ts` in the status is now the first timestamp that is not skipped. The confirmation of a restore exceeds the one on the indexer's disk, whatever its clock.

**Test.** `RollbackGuardTest.aNodeThatKeptItsDiskMakesControllersWithASlowClockSkipTheAbandonedTimestamps`.

**Cost.** Each node overwrites 512 bytes ten times a second, without fsync. After such a skip, timestamps can lead the true time by a minute.

**No fix is possible while no node with a newer disk has started.** Start a backup of all disks with the clocks at C, write A, and give a consumer the
position P. Restore all disks, start with the clocks at C again, and write B. Every input of the second run equals that of a first run, in which P can be issued
and must then be served. `after_ts` is a plain integer, so the two consumers of P send the same bytes. Random timestamps would only make a collision less likely, and
they must stay close to Unix time. `ClockFailoverTest.aReturnToABackupWithASlowWallClockSkipsEveryAbandonedTimestamp` is that case, and is an expected failure.

**Later.** Release 0.6.0 [replaced this](../rollbacks-and-foreign-disks.md).
