# Invented names multiplied a key's share of a broker

`hidden_names_multiply_memory_share`. **Found by** an independent tester. Slow uploads to `tickets~SUFFIX`, each with another suffix, took all
request memory, and another collection's get was refused.

**Cause.** A request takes memory, a permit and a parser thread before its collection is resolved, and the raw path parameter named its share.
The ids of pins, and absent names that a key covers, gave new shares in the same way.

**Fix.** `ShareNames` selects every share, also in a batch. A hidden collection uses its base name, all absent collections of one key have one share,
and any other route has one for all its parameters. The base name alone would have left the bug open for a key that covers many names.

**Cost.** A load or reindex shares the limits of the collection that it replaces. A collection that the broker's view lacks counts as absent until it arrives.

**Test.** `ShareNamesTest.uploadsToInventedNamesLeaveMemoryForAnotherCollection`.
