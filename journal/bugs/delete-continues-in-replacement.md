# `delete --filter` emptied a replacement

**Found by** the independent tester of the clients (`delete_continues_in_replacement`). A `replace` during the command published documents that lacked the
filter's attribute. The command deleted them all, and exited with 0.

**Cause.** It started its search again after `cursor_expired`, which a replacement also causes, and without its check for unknown fields.

**Fix.** After the first page of each search, and before any delete, the command compares the collection's [identity](../collection-identity.md) with that of its start.
A comparison before the search would leave a window. It still continues across a reindex.

**Cost.** One `GET` for each search.

**Test.** `CommandIdentityTest.deleteContinuesOnlyAfterAReindex`.
