# The console showed false states (K20, K21, K61)

**Found by** the independent tester of the console, in Chromium. The numbers are those of its list. `console/tests/states.test.js`
has the tests; all nine failed before the fixes. Faults that reach the page only as a response are injected in the browser.

| Faults | Cause | Fix |
|---|---|---|
| 1. The slider's left end had expired | It selected a horizon that had moved on | It stays 10 s above the horizon, or at the oldest pin |
| 2, 4. "Healthy" with a low disk; no names | The badge read three fields of the status | It also reads disks, damage and Raft groups, and the panel lists names |
| 3, 10. A stopped clock; old results as "Latest" | Time advanced only with a response | The page extrapolates, and labels results with their age |
| 5. Failures shown as emptiness | An error became an empty list | The error is shown |
| 6. A filter lost a condition | It was parsed and serialized again | It is sent as typed, after a check that it is one JSON value |
| 7. Errors stayed | Only input started a search | Each poll repeats a search that failed for a passing reason |
| 8. A dead lane delayed all lists | Three requests ran in turn, and were drawn together | They run at once, and each is drawn when it ends |
| 9, 12. Truncated ids, text direction, string quotes, the header, ignored options, a lost form | Layout, and no saved form | Corrected |
| 11. Old settings of a re-created collection | A cached list | Each search describes the collection first, which also gives the snapshot |

Two parts of item 12 are changed but have no test: a pin keeps the focus, and a browser without `JSON.rawJSON` marks a rounded integer.

**Cost.** One more request for each search. While the keyword lane is down, the vector list waits for that request's default timeout.
