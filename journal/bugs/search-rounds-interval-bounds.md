# `search` rounded interval bounds, and did not print `omits_matches`

**Found by** an independent tester, as leads without a script. Two intervals near 1.8e18 were printed with one bound, also with `--json`.

**Cause.** `TidemarkClient.searchJson` parsed every decimal as a float64. The text output had no line for `omits_matches`.

**Fix.** A facet value that a float64 would change stays exact. Parsing all decimals exactly would have lost the sign of `-0.0`. The text output advises `--exact`.

**Cost.** `searchJson` parses a response with facets twice.

**Test.** `CommandOutcomeTest.searchPrintsExactIntervalBoundsAndOmittedMatches` failed without the fix.
