# Readers' results exhausted a broker's heap

**Found by** the developers, from a lead. With four keyword readers and 448 MiB of heap, about 100 gets at 50 a second ended a broker with `OutOfMemoryError`
while other requests held its request memory. Bursts did not, because the readers refused them first.

**Cause.** A read reserved memory for a result only when it consumed it. Each get waited for the memory of one small round while it held three
further rounds from every reader, 4.5 MB. Nothing counted partial results at a root or a merger either. A fetch with a permit could also
receive a document of 20 MiB from each of 128 readers.

**Fix.** A query's results over 4 KiB are counted from their arrival, in a twelfth of the heap that collections share (`ResultReservation`). A query whose
results do not fit is dropped, and its read repeats it with a permit, as it does when a reader finds a response too large. A fetch with a permit
has at most four partitions.

**Tests.** `MergerBacklogTest` and `LargeFetchTest`. The broker survives 600 such gets.

**Cost.** One lock for each counted result. A round of 128 ids with a very large document is read again four ids at a time.

The results of a query with a permit were not bounded at a merger until [a later fix](permits-bypass-merger-quota.md).
