# The check for a restore stalled an import on a slow link

**Found by** the independent tester of the clients. At 300 kB/s, an import of 1,900 short rows had not ended after 110 s, because another client had written 14 MB to the collection.

**Cause.** [The check](import-checkpoint-crosses-restore.md) needs only the feed's status, but downloaded the next change, and repeated that after each timeout.

**Fix.** It sends `HEAD`, through the Java client's `checkChangesReadable`. Only after an error does a `GET` read the message.

**Tests.** `TidemarkClientTest.checksChangesWithHeadAndReadsOnlyAnErrorWithGet` and `ImportOutageTest.checksACommitWithoutDownloadingAChange`.

**Cost.** The broker still reads that change from the log. After a transient error, the `GET` can download it until one timeout.
