# A data directory such as `link/../data` lost its lock unnoticed

**Found by** an independent tester, from the code, and reproduced in process.

**Cause.** `LockedDirectories` normalized the lock file's path as text. After a symbolic link, `..` is the parent of the target, so it compared a missing file with a missing file, and
a process went on writing to a directory that had been replaced.

**Fix.** It reads the lock file at the path that the process writes to, and normalizes only to match paths with each other.

**Cost.** None.

**Test.** `LockedDirectoriesTest`.
