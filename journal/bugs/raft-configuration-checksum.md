# Damage to the stored Raft configuration went unnoticed (K12)

**Found by** reading the file formats during [fault testing](../fault-testing.md). We have now reproduced it: with one changed bit in the
index and one in a peer id of `raft-meta.conf`, a restarted member ran with a configuration that was never committed.

**Cause.** Ratis stores the configuration without a checksum, and prefers the one with the highest index.

**Fix.** `ConfigurationFile` keeps a checksummed copy, and overwrites the file of Ratis from it at each start. The copy is written
before a snapshot can replace its entry, so the log has every later configuration. A damaged copy moves the directory aside. A directory
of 0.4.0 gets its copy at the first election.

**Test.** `DamagedFileTest.damagedConfigurationThatStillParsesIsNotUsed`.

**Cost.** Two fsyncs on each member for each election.
