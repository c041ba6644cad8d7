# `search_fields` stopped a partition, and could give wrong scores

**Found by** the independent tester of the readers (`search_fields_stops_partitions`). After one search with `search_fields`, a reader
whose index exceeded its memory could open no segment of 16,384 rows or more, and finally stopped serving the partition.

**Cause.** Opening such a segment derives the views of recent searches, and read their length postings in place outside a
`ProtectedRead`. For a wholly resident file, only tests checked that rule, and none opened so large a segment after such a search.

The same read also gave **wrong scores**. I opened a resident segment 2,000 times on the old code, without assertions, while another
thread evicted it. 18 openings cached a view whose total length was too low, such as 1,123,600 for 1,530,000, because released pages
read as zeros. The view stayed for as long as searches used it. Stored data was not affected. I did not reproduce this on a running cluster.

**Fix.** Deriving a view opens its own read, whoever asks for it. `loadRange` now checks for the read always, also in production
and for a resident file. The build runs the keyword search tests a second time with no index memory.

**Cost.** One thread-local lookup for each read in place; not measured.

**Tests.** `FieldViewLifetimeTest.opensASegmentAfterASearchOfSomeFields`, `.viewThatIsPreparedDuringEvictionHasExactLengths`.
