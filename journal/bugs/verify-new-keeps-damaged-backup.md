# `--verify new` kept a damaged backup instead of the last intact one

**Found by** the independent tester of the runbooks, by reading (`verify_new_keeps_damaged_backup`). A run lacked a collection, and the previous backup had a corrupt object of the right size.
`--keep` spared that backup, and deleted the older, intact one.

**Cause.** The expiry chose by sizes, which was all that the run had compared.

**Fix.** A run whose backup is incomplete reads all earlier backups, whatever `--verify` says.

**Cost.** Such runs take as long as with `--verify all`.

**Test.** `BackupCopierTest.anIncompleteRunReadsTheBackupThatItKeepsWhateverTheVerification`.
