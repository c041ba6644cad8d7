# A boost lowered a negative score

**Found by** an independent tester (`boost_lowers_negative_score`). In vector mode, a boosted hit fell from -0.0499 to -0.2996.

**Cause.** The multiplier is at least 1, and a cosine similarity can be negative.

**Fix.** A negative score is divided by the multiplier. The result grows with both the score and the multiplier, and positive scores are unchanged.

**Cost.** Cursors of 0.6.0 with `boosts` in vector mode expire.

**Tests.** `RelevanceOptionsTest.boostRaisesANegativeScore`, `CursorCodecTest.expiresOnlyTheCursorsOfRelease060WhoseRankingChanged`.
