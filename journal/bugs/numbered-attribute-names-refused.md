# A write with numbered attribute names was refused

**Found by** the independent tester of the limits. The message blamed a name of over 1,024 bytes.

**Cause.** Names such as `survey_answer_017_042` collide in Jackson's table of field names.

**Fix.** The broker has no such table any more; see [the main entry](attribute-names-break-all-searches.md).

**Test.** `FieldNameTest.acceptsNumberedNames`.
