# `cluster up` killed a migration of over 10 minutes

Found by the independent tester of the operator's tools. The command exited during the migration.

**Cause.** The same timeout as in [the main entry](cluster-up-kills-cluster-with-lost-segment.md).

**Fix.** It is removed.

**Test.** `OperatorCommandsTest`.
