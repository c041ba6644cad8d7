# Other collections' overload refused a small collection's reads

- **Found by** the developer of [the read queue's fix](k47-read-queue-sheds-below-capacity.md): `ReadQueueTest.aSmallCollectionGoesFirstWhenTheSharedWindowIsFull` failed on 3 of 12 other seeds.
- **Cause.** The queue was wrong, not the test. While it sheds, it refuses a read at once if its collection has more waiting reads than half of its running ones.
  For a collection with one running read or none, that is the second waiting read, although it would start before those of every large collection.
- **Fix.** The rule spares a collection that has room in its own window and fewer reads than the mean of the running collections.
- **Test.** That test now has 13 seeds, of which 3 failed without the fix, as did `simultaneousReadsOfASmallCollectionWaitWhenTheSharedWindowIsFull`.
- **Cost.** None found: the tests of quick refusals pass unchanged.
