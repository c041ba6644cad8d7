# `wait-healthy` ignored damaged objects

**Found by** the independent tester of the operator's tools, as a lead; reproduced in a test.

**Symptom.** The command allowed the next restart while a running reader could have the last copy of a damaged object.

**Cause.** `ClusterHealth` did not read `damaged_objects`.

**Fix.** It waits until that list is empty.

**Test.** `ClusterHealthTest`.

**Cost.** A rolling restart stops at a lost object until that is restored or its loss is accepted.
