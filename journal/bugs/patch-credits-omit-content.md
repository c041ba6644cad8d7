# Write credits did not count the text of a patched document

**Found by** the developers, from a lead, and reproduced in process. While the readers applied nothing of a collection, a broker admitted all of 100 small patches
of one 300 KB document. Readers index the whole document again for each patch, so the collection could fall far behind.

**Cause.** `WriteCost` took a patched document's size from the read that checks its attributes, and that read omits the text and the vector.

**Fix.** The reader reports their stored size in that read, without reading them.

**Cost.** Two new fields in the reader's protocol. Patches of large documents now wait for credits, or get `overloaded`, as upserts of those documents do.

**Tests.** `PatchGuardTest.patchTakesCreditsForTheTextOfItsDocument` and `CollectionBacklogTest.fetchMeasuresTheContentThatAPatchIndexesAgain`.
