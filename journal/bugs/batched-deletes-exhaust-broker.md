# Batches of deletes stopped a broker

**Found by** the independent tester of limits. Four batches of 256 writes of 9,000 deletes ended a broker with `OutOfMemoryError`.

**Cause and fix.** As for [filters](parsed-filters-exhaust-broker.md): each parsed operation now counts 320 bytes. The same tester
saw large writes delay other collections' searches, because they were parsed on the carrier threads. A write of 32 KiB or more is
now parsed on platform threads, on which collections take turns.

**Cost.** Large writes use at most half of a broker's cores for parsing, and get `overloaded` after 4 s without a turn.

**Test.** `BodyParserTest`.
