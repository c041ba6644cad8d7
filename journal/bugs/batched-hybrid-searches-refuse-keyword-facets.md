# Batched hybrid searches still fill their collection's memory in a vector outage

**Status: open, not attempted** (`batched_hybrid_searches_refuse_keyword_facets`). **Found by** the independent tester of [the earlier fix](waiting-hybrid-searches-refuse-keyword-facets.md).
With the vector reader dead, 99 batched searches with a filter of 400 kB waited, and every scan and keyword facet of their collection got `overloaded`.

**Cause.** `VectorOutageQuota` counts a request's own reservation, but the bodies of a batch are in its `BatchShare`. Adding each body's size would not suffice: that share keeps the bodies of refused requests
until its last one is answered. Each request needs to own its body, and to release it with its outcome.

**Test.** The script in `known-bugs/` is expected to fail.
