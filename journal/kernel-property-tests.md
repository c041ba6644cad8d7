# Tests for the class of the ubiquitous-term bug

[That bug](bugs/ubiquitous-term-loses-hits.md) passed every test, and `verify`.

- Each SIMD kernel is now compared with a scalar definition on seeded inputs that favour extreme values, and `GainCurve` with the exact gain. `VectorWidthTest`
  repeats these tests and one seed of `ExtremeWeightTest` at 128 and 256 bits. They found no further defect.
- `verify` has one more collection, whose texts follow a template. In one 30 s run against 0.4.0 it reported 5 wrong answers there. A first template, with one
  rare term between common words, reported none: 3,000 documents need several rare terms in a query to make a weight small enough.
