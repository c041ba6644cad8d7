# A rename hid a collection from a repair, and from the store's checkpoint

**Found by** the independent tester of the operator's tools. In `repair_misses_renamed_collection`, a repair took a segment without its `text` file for one of dropped collections, and replaced
100 documents with empty ones. In `store_checkpoint_omits_renamed_collection`, `recover` found the collection under neither name.

**Cause, fix, cost and test** are those of [the backup that lacked a renamed collection](backup-omits-renamed-collection.md): each listing of the catalog is now that of one cut.
