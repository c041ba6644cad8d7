# The console kept data of a key that was gone

**Found by** the independent tester of the console. After "Forget key" or another key, field names and the collection's name stayed. After a
revocation, the last hits stayed readable.

**Cause.** A change of key reset only the lists, and a 401 reset nothing.

**Fix.** Both clear the search, the cluster panel, the timeline and the stored form. A response to a request from before the change is discarded. A
new key gets back only the choices for collections that it lists.

**Test.** "nothing of a collection remains after its key is replaced, forgotten or revoked" in `console/tests/keys.test.js`.

**Cost.** After a 401, the user selects the collection, its fields and the filter again. With a new key, the same applies to a collection beyond the
first 1,000.
