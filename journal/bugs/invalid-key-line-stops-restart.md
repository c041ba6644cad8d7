# One invalid line of api-keys blocked revocations and restarts

**Found by** the independent tester of the clients. A running broker ignored a line with a stray space, so the file could reach
every broker unnoticed. Each then failed at its next start, and `revoke-key` failed for any other key.

**Cause.** The first read of a broker and every `credentials` command required all lines to be valid. Only the reload did not.

**Fix.** All of them treat an invalid line as granting nothing. Commands that rewrite the file keep the line, since dropping it
would lose a key that the operator can repair. `revoke-key` also removes an invalid line with that name, so that a repair cannot
restore the key. `list-keys` warns of each.

**Test.** `AuthenticatorTest.anInvalidLineBlocksNeitherARevocationNorAStart`.

**Cost.** None.
