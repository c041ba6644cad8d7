# A null column took an attribute of the same name

**Found by** the independent tester of the import fixes. With `"title": null` as a text column, `attributes.title` became text, with exit status 0.

**Cause.** [An earlier fix](import-null-hides-nested-column.md) searched `attributes` for every null column.

**Fix.** A top-level text or vector field wins even if it is null, and the attribute is kept. A null deleted column beside a value in
`attributes` is ambiguous, so the import fails with that line. The cost: a row that does mean the nested text must omit the top-level null.

**Test.** `InputFormatsTest.keepsTheAttributeBesideANullTextOrVectorColumn` and `refusesANullDeletedColumnBesideANestedValue`, which replace the test of the earlier behavior.
