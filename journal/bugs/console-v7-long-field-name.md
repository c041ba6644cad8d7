# A long field name pushed the form off the screen

**Found by** the independent tester of the console. It took a name of 43 to 64 characters at 360 px.

**Cause.** The labels of all options had `white-space: nowrap`.

**Fix.** A field name wraps at any character.

**Test.** "a long field name wraps on a narrow page" in `console/tests/console.test.js`.

**Cost.** None.
