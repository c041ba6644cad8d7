# The Java client rounded an interval's bound

**Found by** following a lead of the independent tester of the clients. Bounds with over 17 digits were rounded, so two intervals could have one value. The lead itself, that a bound below
the range of float64 makes the client throw, is wrong: the broker raises such a bound to that range.

**Cause.** `FacetCount` read every decimal as a `Double`. [The earlier fix](facet-intervals-merge.md) covered the API, and a later one only `searchJson`. The verifier's reference rounded in the same way.

**Fix.** A bound that is no float64 is a `BigDecimal`, and the reference expects the exact value. **Cost.** A program that casts every bound to `Double` now fails where it got a wrong value.

**Test.** `FacetValueTest`, which failed before, and the random searches of `AttributeFeaturesTest`.
