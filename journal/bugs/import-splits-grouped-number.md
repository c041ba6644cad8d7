# `--attribute x:integers` read `1,234,567` as three numbers

**Found by** the independent tester of the commands, as a lead without a script. The import printed no message.

**Cause.** The check for thousands separators needed a group that starts with 0, or mixed spacing.

**Fix.** A cell without brackets that is also one number with thousands separators is ambiguous, and is refused.

**Cost.** A real list such as `101,102` must be written as `101, 102` or `[101,102]`.

**Test.** `AttributeColumnTest.refusesThousandsSeparatorsInAListOfIntegers`.
