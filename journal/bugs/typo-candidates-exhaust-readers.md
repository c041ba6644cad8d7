# The candidates of typo correction had no bound

**Found by** the independent tester of the limits (`typo_candidates_exhaust_readers`). Sixteen words with 810,000 similar tokens each
stopped every keyword reader.

**Cause.** A reader kept and sent every token within the edit limit, and the size check of a response omitted them.

**Fix.** A search may have 100,000 candidates and 4 MiB of them. Only those of live documents that pass the filter count. Each reader
checks its part and each merge the union, so the refusal does not depend on the placement. Readers look candidates up in batches,
and count them in the response's size. They also compile the filter once, not for each block. Sending only the best candidate would
not be exact: counts add up over readers, and with stemming the broker may reject the best.

**Cost.** A new limit, refused as `invalid_request`.

**Tests.** `SpellingSearchTest.refusesTooManyCandidatesOfLiveDocumentsInAllWords`, `ResultMergerTest.limitsTheUnionOfPossibleCorrections`.
