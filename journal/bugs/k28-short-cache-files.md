# After a power loss, a reader verified its cache once for each short file (K28)

- **Found by** the developers' power-loss runs, in which a reader had 50 or more short files.
- **Cause.** An installation stops at the first corrupt file. The reader downloaded that one and verified all files again, which takes quadratic time.
- **Fix.** At the first corrupt file, a loading replica verifies all its files once and deletes the corrupt ones. It also [no longer waits for its warm-up](k43-reader-rejoin.md).
- **Test.** `ReaderRecoveryTest.restartAfterAPowerLossFindsAllShortFilesInOnePass`, which failed without the fix.
- **Cost.** One more read of a partition's cache if it has a single corrupt file.
- **Not shown.** The power loss of real machines was not repeated. A broker of a cluster with 100,000 rows or more still warms up for up to 60 s before `/readyz` succeeds;
  its port opens after 15 s.
