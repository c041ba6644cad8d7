# Characters that normalization expands were not counted

**Found by** the independent tester of the clients, as a suspicion with a draft script (`expanded_phrases_exhaust_broker`). I confirmed the accounting error in process, but saw no broker stop.
NFKC turns U+3316, three bytes, into six kana. A phrase keeps an object for each, four times what [its search had reserved](parsed-phrases-exhaust-broker.md).

**Cause.** The broker counted the query's bytes as sent. The readers' estimate of a document's work knew only the two Arabic ligatures.

**Fix.** `Analyzer.estimateExpansionBytes` asks ICU for the expansion of each code point, and both estimates use it.

**Cost.** One more pass over a text that is not ASCII, and a copy of one that is. Not measured.

**Tests.** `ParsedRequestSizesTest.countsTheTokensThatNormalizationAdds` and `CollectionBacklogTest.vectorsAndNormalizationCountTowardsTheSizeOfARequest`.
