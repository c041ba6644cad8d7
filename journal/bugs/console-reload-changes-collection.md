# A reload of the console searched another collection

**Found by** the independent tester of the clients, with over 1,000 collections.

**Cause.** A name that was not on the first page of the list was taken for one that the key cannot see, and replaced by the first.

**Fix.** The name is replaced only if the list is complete.

**Test.** "a reload keeps a collection that is not among the first 1,000" in `console/tests/states.test.js`.

**Cost.** None.
