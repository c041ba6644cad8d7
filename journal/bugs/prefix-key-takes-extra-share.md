# A key with only prefixes had one more share than it had collections

**Found by** reading [the fix for invented names](hidden-names-multiply-memory-share.md), and reproduced in process.

**Cause.** A request without an existing collection counted towards the first collection that its key listed by name. A key such as `tenant-*` lists none, so those requests had a share of their own,
and a key for one collection could hold two shares of a broker's memory.

**Fix.** A prefix stands for the first collection that it matches. A key for `*` keeps its own share, so that its mistyped names are charged to no tenant.

**Cost.** One lookup in the sorted catalog for each prefix of such a request.

**Test.** `KeyShareTest.routesWithoutACollectionGiveAKeyNoFurtherShare`.
