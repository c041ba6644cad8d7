# A broker of 0.4.0 got wrong phrase hits from new readers

**Found by** the independent tester of the search fixes, in a rolling upgrade. Two other testers saw an old controller exit in one.

**Cause.** The tokens of a phrase changed their meaning within one field, and nothing kept nodes of two releases from calling each other.

**Fix.** Every RPC method name has a protocol version after the cluster id, so a call between releases reaches no handler in either
direction. The upgrade needs a full stop. A new field for phrases would have left the same mistake for void records, which 0.4.0 would
apply.

**Test.** `RpcNamespaceTest`.
