# A blocked read of the key file hid every later revocation

**Found by** reading [the fix for a blocked key file](blocked-key-file-stops-searches.md), and reproduced with a FIFO in place of the file.

**Cause.** One task read the file again and again. While one read blocked, no replacement of the file was read, and the broker kept its keys without a time limit.

**Fix.** `KeyFilePoller` starts each read on a thread of its own, unless the same file is still being read, and discards a result that a later read has overtaken.
After 150 polls without a result, which is 30 s, the file counts as unreadable and grants nothing, because it may have been changed from another machine.

**Cost.** A broker whose key file hangs for 30 s refuses every key. If even the file's attributes block, up to 64 threads wait for them, and the broker then needs one of them to return, or a restart.

**Tests.** `AuthenticatorTest`: `aRevocationAppliesWhileAnEarlierReadBlocks` and `aFileThatStaysBlockedGrantsNothingUntilItIsReplaced`.
