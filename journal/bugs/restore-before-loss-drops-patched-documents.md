# A restore loses the patches that preceded an accepted loss (open)

- **Found by** the independent tester of the last repair fixes (`restore_before_loss_drops_patched_documents`), in two of two runs.
- **Trigger.** Copy the store, flush a patch or a versioned write, accept the loss of an older segment of that collection, and restore the copy within `log_retention` with empty caches.
- **Symptom.** The newer segment is listed as lost, against the promise for a recent copy. Accepting that deleted a document that had survived the first loss, and applied an upsert that its version had made void.
- **Cause.** `SegmentRepair` replays on the older segments as the loss left them, and so refuses conditional operations from before it.
- **No fix was attempted.** The replay needs the older segments as they were before the loss, which the loss's merge records name.
- **Test.** `AcceptedLossTest.completesACopyFromBeforeAPatchThatPrecedesALoss` is expected to fail.
