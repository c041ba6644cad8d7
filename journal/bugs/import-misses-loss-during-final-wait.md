# An import missed a loss accepted during its final wait

**Found by** the independent tester of the import fixes. The import exited with 0, and the collection had none of its rows.

**Cause.** `CollectionImport.finishImport` checked its commits only before the final reads, which retry until the loss is accepted.

**Fix.** It checks them again after the search, at the cost of two requests.

**Test.** `ImportOutageTest.lossDuringTheFinalSearchFailsTheImport`.
