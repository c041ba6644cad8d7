# A Thai phrase matched pairs of two different words

**Found by** the independent tester of search. `"ครับ"` found `สมัคร รับเงินคืน`.

**Cause.** The matcher did not check that consecutive pairs overlap.

**Fix, test and cost.** Phrases compare characters and word boundaries: see [the main entry](cjk-phrase-punctuation.md).
