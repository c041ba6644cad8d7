# A long query replaced a word whose variant a document had

**Found by** the independent tester of answers (`typos_ignore_minor_variant`). In a query of seven words, `Müller` became `miller` although a document had `Mueller`.

**Cause.** The test of presence used the query's terms, which omit minor variants above six words, and all variants after the first 8,192.

**Fix.** The spelling request has its own list with every variant. The terms that score and match are unchanged.

**Cost.** A few more lookups in a long query.

**Test.** `TextMatchingTest.typosKeepAWordOfALongQueryWhoseMinorVariantADocumentHas`.
