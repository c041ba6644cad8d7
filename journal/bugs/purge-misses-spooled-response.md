# A purge succeeded while a broker's temporary file had the erased text

`purge_misses_spooled_response`. **Found by** the independent tester of [the fix for slow downloads](n51-slow-download-refuses-large-response.md), which introduced it. No release had it.

**Symptom.** A document was deleted and purged during a slow download that included it. `purge` exited with 0, and the broker's open file still had the text.

**Cause.** Brokers had never had documents on disk, so no erasure asks them.

**Fix.** Each temporary file is encrypted with a random key that only its request has, in memory. The text is then no more on disk than when the response waited on the heap,
also not in the file's freed blocks. Making the purge wait instead would let any slow client delay an erasure.

**Cost.** AES on both transfers of such a file. Not measured.

**Test.** `SpoolTest.diskHasNoPartOfTheContent`.
