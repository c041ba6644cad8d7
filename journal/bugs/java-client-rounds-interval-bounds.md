# The Java client rounded an interval's bound, or threw

**Found by** the independent tester of the clients, by reading. A document with `-Double.MAX_VALUE` can lie in an interval whose bound is below the range of float64, and `search` then threw.
Bounds with over 17 digits were rounded, so two intervals could have one value.

**Cause.** `FacetCount` read every decimal as a `Double`. [The earlier fix](facet-intervals-merge.md) covered the API, and a later one only `searchJson`.

**Fix.** A bound that is no float64 is a `BigDecimal`. **Cost.** A program that casts every bound to `Double` now fails where it got a wrong value.

**Test.** `FacetValueTest`; three cases failed before.
