# Concurrent reads of the change feed stopped a broker

**Found by** the independent tester of limits. 64 reads of a feed of 700,000 deletes ended a broker with `OutOfMemoryError`.

**Cause.** A read reserved 4 MiB, but held 8 MiB of records in parsed form, and one more record of any size.

**Fix.** A page ends at 8 MiB of estimated heap, and a read reserves 12 MiB. It tells the log member how large a page it has memory
for. The member answers a larger one with its size; the broker reserves three times that, and asks again. Without that memory, the
response ends before the record, or is `overloaded` if it would be empty. Reserving for the largest record in advance would have
allowed only four reads for each GiB of heap.

**Cost.** Pages of small operations are shorter. A log page above 256 KiB that is larger than the earlier ones takes a second round trip.

**Test.** `FeedPageBudgetTest`.
