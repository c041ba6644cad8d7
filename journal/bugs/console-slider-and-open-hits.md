# The console closed open hits, and its slider moved forward on Left

| Fault | Cause | Fix |
|---|---|---|
| An open hit closed while another lane retried | Each retry replaced all three lists | A list is updated in place, by id. Retrying only the failed lane was rejected: its snapshot would age and expire during a long outage. |
| Left moved forward | A step was mapped on a scale that had advanced since the thumb was drawn | A move to the left is bounded by the current snapshot |
| The slider offered times that did not exist | Its right end was extrapolated, and it was enabled without a collection | It ends at `latest_ts`; a search limits the selection to a timestamp that the broker has named |
| A fixed snapshot looked like aged results | Both had only an age | A notice, and amber borders |
| A 1 MiB document blocked the tab | It was laid out as one paragraph | Texts and attributes are appended in chunks, on request |
| A hit hid fields | Fields without a match were omitted, and the rest shared three lines | Each field has its own snippet |

**Tests.** `console/tests/states.test.js` and `console.test.js`. The slider's tests pause the page's clock, and the large document's counts characters.

**Limits.** The browser's search finds only the chunks that are shown. Each search still downloads its hits' whole texts. A key that may not read the
status can still select an expired or skipped timestamp.
