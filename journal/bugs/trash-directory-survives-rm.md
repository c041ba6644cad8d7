# `rm STORE/*` did not fence garbage collection

**Found by** reading the [deletion fence](n1-rollback-during-garbage-collection.md), and listed among the open leads (`trash_directory_survives_rm`). Without `-r`, that command leaves the trash directory, so a deletion in flight could remove a restored object.
A regular file named `_trash-*` failed every pass, and a power loss could return an unlinked file to the trash directory after its deletion was confirmed.

**Fix.** The renames go through a symbolic link to the directory, which any removal of the store's files takes along. A file system without such links uses the directory as before. Other files with that prefix are
ignored, and the directory is synced after its unlinks.

**Cost.** One link for each pass, and one more fsync for each batch.

**Tests.** In `LocalObjectStoreTest`: `aFenceDeletesNothingAfterARollbackThatRemovedOnlyFiles` and `aFileWithTheNameOfATrashDirectoryBlocksNoDeletion`. The fsync has none.
