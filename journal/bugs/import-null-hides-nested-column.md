# A top-level null hid the same column in `attributes`

**Found by** the independent tester of the clients. A row with `"deleted": null` and `"attributes": {"deleted": true}` stayed live, with exit status 0.
A null text or vector column had the same effect.

**Cause.** `ColumnMapping.takeOptionalField` searched `attributes` only for a missing field, although null means absent.

**Fix.** Such a deleted column is an error. The first fix searched `attributes` for every null, which
[took unrelated attributes](import-null-takes-attribute.md), so a null text or vector column still wins.

**Test.** `InputFormatsTest.refusesANullDeletedColumnBesideANestedValue`.
