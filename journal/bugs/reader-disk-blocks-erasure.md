# A reader without space for two copies of a segment blocked erasure

Found by the independent tester of the readers. Deleted text stayed beyond `max_erasure_delay`.

**Cause.** `FullDiskReloader` required a low disk, but a large download fails before that.

**Fix.** It reloads whenever the new files fit only without the old ones. Cost: that replica does not serve during the reload.

**Test.** `ReaderDiskSpaceTest`.
