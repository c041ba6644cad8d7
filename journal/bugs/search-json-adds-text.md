# `search --json` added an empty text

**Found by** the independent testers of release 0.6.0 (`search_json_adds_text`). Hits of a collection with text fields had `"text":
""`.

**Cause.** The command serialized the client's records, and guessed which defaults to remove.

**Fix.** It prints the broker's response, which the new `searchJson` returns.

**Cost.** The output has the broker's fields and order.

**Tests.** `CommandOutcomeTest.searchPrintsTheResponseAsJsonUnchanged`.
