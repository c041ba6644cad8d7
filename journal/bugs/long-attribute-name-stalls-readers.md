# Arrays under a long attribute name made other collections stale

**Found by** the independent tester of limits. During writes of 1.5 million empty strings under a 1,024-byte name, another
collection's reads got `min_ts_not_reached`.

**Cause.** Readers hashed the name once for each element. The estimate of that work counted only the 2 serialized bytes of an
element, so the write stayed on the thread that all collections share.

**Fix.** An array's elements copy the prefix of the first. The estimate counts each element's prefix, so such a write goes to its
collection's backlog.

**Cost.** One more pass over attributes of 128 bytes or more.

**Test.** `ResolvedMutationTest`.
