# An empty JSON vector was refused

**Found by** the independent tester of the clients, as a lead. `"vector": []` stopped an import, although the manual says that empty means no vector.

**Cause.** Only `null`, which an empty CSV cell becomes, counted as empty.

**Fix.** An empty array, an empty string and the cell `[]` mean no vector.

**Test.** `InputFormatsTest.readsAnEmptyVectorAsNone`.

**Cost.** None.
