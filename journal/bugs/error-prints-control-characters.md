# Errors printed control characters of the input

**Found by** the independent testers of release 0.6.0 (`error_prints_control_characters`). An id or a field name could send escape
sequences to the terminal.

**Cause.** Only the tables of results removed them.

**Fix.** A command's standard error passes through `ControlEscapingWriter`, which covers errors, warnings and progress. Line feeds and
tabs stay.

**Cost.** None.

**Tests.** `CommandOutcomeTest.errorEscapesControlCharacters`.
