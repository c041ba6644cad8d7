# Routes without a collection gave a key further shares

`routes_multiply_memory_share`. **Found by** the independent tester of the readers, in the fix of [invented names](hidden-names-multiply-memory-share.md).
Slow uploads with one collection's key to that collection, to `/v1/pins` and to `/v1/batch` with a forbidden first request took all request memory.

**Cause.** Each route without a collection had a share of its own, as did the batches whose first request is invalid.

**Fix.** Those requests count towards the first existing collection that their key lists by name, or else towards the key's one share for absent collections.
A key with only prefixes thus still has one share more than it has collections. A key for all collections keeps the routes' shares.

**Cost.** A key's pin requests can get `overloaded` while that collection has exhausted its share.

**Test.** `KeyShareTest.routesWithoutACollectionGiveAKeyNoFurtherShare`. Only the tester's script covers the batch's first request.
