# The command of an empty cluster failed with credentials

**Found by** the independent tester of the console. It ended with `NoSuchFileException: admin.key`, and a read key was shown it without a remark.

**Cause.** It named the files without their directory, and the page did not say what to change.

**Fix.** It uses the paths of `docs/security.md`. A notice names the paths to change and the key that it needs. The page does not know its key's
access, so a read key still sees the command, with that notice.

**Test.** "the command of an empty cluster works with credentials, and names the key that it needs" in `console/tests/keys.test.js`.

**Cost.** None.
