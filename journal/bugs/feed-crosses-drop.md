# The change feed crossed a drop

**Found by** the independent tester of faults. A consumer polled across a drop and a new creation, got the new collection's
changes, and kept the dropped documents.

**Cause.** `readChanges` raised `after_ts` to the creation without asking what preceded it. The catalog also forgot a dropped name
at the GC horizon, while the log was still readable.

**Fix.** A nonzero `after_ts` below the predecessor's drop gets `snapshot_expired`. The catalog keeps a name until the log is
truncated past its drop too. A consumer can be older still, so each collection records the latest drop of any name that had been
forgotten at its creation, and a position below that is refused as well. For a collection of release 0.4.0, that bound is the
lower of its creation and the GC horizon. Old controller entries replay under the old rule.

**Cost.** A very old nonzero position from before a creation can be refused although that name was never dropped. `after_ts=0`
always works.

**Tests.** `CollectionDropTest`, `CatalogTest`.
