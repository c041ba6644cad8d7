# A batch of 256 searches with large facets had no success

**Found by** the developers, once `LimitsTest` no longer accepted a batch of 256 refusals.

**Cause.** A reader refuses a response above the size that the broker has memory for, and the broker repeats the call with a permit. That repetition joined
the end of the reader's queue, behind the first attempts of the other 255 searches. So each search did its first attempt, and none had time for its second.
The permit, which other collections need too, was held for all of that wait.

Moving the repetition to the front of that queue was not enough: all 256 were still refused, even with 30 s. A read released its permit after each round,
so each of its fetches of a large document waited behind the other searches again.

**Fix.** The repetition goes to the front of its collection's queue. A read keeps its turn among its collection's reads until it has its documents, and
only other collections run between its rounds. It no longer holds a permit while it highlights.

**Tests.** `FairCallQueueTest.callThatIsRepeatedWithoutASizeLimitDoesNotWaitAgain`, `LargeResponsePermitsTest` and `LimitsTest.largestFacets`. That batch has the largest `timeout_ms`,
because one of its searches took 7.7 s by itself on 4 cores.
