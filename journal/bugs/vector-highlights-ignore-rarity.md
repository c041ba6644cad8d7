# Highlights in vector mode ignored how rare a term is

**Found by** the independent tester of search (`vector_highlights_ignore_rarity`). `the kettle` gave three snippets with only `The`.

**Cause.** The highlighter took its weights from the keyword lane's statistics, which a vector search lacks.

**Fix.** A page with highlights counts the terms' documents if its ranking did not.

**Cost.** One round to the keyword readers for such a page.

**Test.** `TextMatchingTest.highlightsPreferTheRareTermInEveryMode`.
