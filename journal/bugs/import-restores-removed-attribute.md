# An import wrote an attribute that a concurrent patch had removed

**Found by** the independent tester of the catalog's fixes, as a lead without a script. It remained after
[the patches of a large row became conditional](import-patches-overwrite-higher-version.md).

**Cause.** After a conflict, `PartWriter` omitted only the attributes that the document had. An attribute of a later part that the other patch had
removed was written beside that patch's other changes, which fits neither order of the two writes.

**Fix.** It omits every attribute that a patch has set or removed since the row's upsert. The names come from the feed pages that it already read.

**Test.** `VersionedImportTest.concurrentRemovalOfALaterPartsAttributeStays` failed without the fix. It has a void removal too.

**Cost.** One read fewer after a conflict.
