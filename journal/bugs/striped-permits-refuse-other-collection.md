# Collections whose names shared a hash refused each other's requests

**Found by** the independent tester of the clients. Beside three slow searches of `tenant-142` with `highlight`, every such search of `tenant-209` got `overloaded`.

**Cause.** The semaphores for a collection's large requests, pages, writes, patches and responses were 1,024 stripes, chosen by a hash.

**Fix.** `CollectionSemaphores` has one for each collection, for as long as a request refers to it.

**Test.** `LargeRequestParserTest.noOtherCollectionSharesTheExhaustedPermits`. **Cost.** One map lookup for each read.
