# One partition in 1,000 missed its recall target

**Found by** restoring `FloatVectorTest.recallMeetsTarget`, which had been reduced to 8 partitions. With 384 dimensions, recall at 10 was 0.94, not 0.95.

**Cause.** A partition scores enough candidates for its expected share of a page, and at least 24. That is too few for its own top 10.

**Fix.** It scores at least 40. The recorded checksum of hits in `VectorWidthTest` changed with the rule; all widths still agree.

**Test.** `FloatVectorTest.recallMeetsTarget`, with its original seed and limits.

**Cost.** Up to 16 more scored rows in each partition of a collection on over 60 partitions. Not timed.
