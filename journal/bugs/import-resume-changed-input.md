# A resumed import missed edits of committed rows

**Found by** the independent tester of the clients. After two booleans of a committed row were swapped, or 0 became -1, the
import resumed and never wrote the edit.

**Cause.** The checkpoint's digest chained the 32-bit `Objects.hash` of each row. `Map.hashCode` is a sum, and `Long.hashCode`
is 0 for 0 and -1.

**Fix.** It chains 64 bits of MurmurHash3 of the row's JSON.

**Test.** `VersionedImportTest.everyEditOfARowChangesTheCheckpointDigest`.

**Cost.** Each row is encoded once more. A checkpoint of 0.4.0 is refused as changed input, and that import must start again.
