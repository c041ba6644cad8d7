# A facet merged the intervals of large numbers

**Found by** the independent tester of answers (`facet_intervals_merge`). Four integers near 1.8e18 with a width of 2.5 gave one interval.

**Cause.** Readers and the broker identified an interval by its bound as a float64, unless that was a 64-bit integer. So did the verifier's reference.

**Fix.** Bounds stay exact decimals through counting, merging and sorting, and the response prints them exactly. I rejected a refusal, since the answer is known.

**Cost.** Readers send such a bound as a string. A client that parses JSON numbers as float64 sees equal bounds for these intervals, with their own counts and in order.

**Test.** `RelevanceOptionsTest.intervalsStayApartAndInOrderAlthoughTheirBoundsRoundToOneDouble`.
