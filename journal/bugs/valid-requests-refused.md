# Four valid requests were refused

**Found by** the independent tester of the clients, as leads.

| Request | Cause | Fix | Test |
|---|---|---|---|
| `"gte": 1, "lt": null` | The API says that `null` in an optional field means its default, but the filter parser required an integer. | A null bound is absent. A range without any bound is still refused. | `RequestParserTest` |
| `fields: ["attributes.status"]` on documents with large attributes | Attributes were selected only when they were written, so all counted towards 64 MiB, and the error's advice to select fewer did not help. | They are selected as each document arrives. That costs one more serialization. | `FieldSelectionTest` |
| `Content-Encoding: identity` | Any such header was refused. | `identity` is accepted. | `RequestFramingTest` |
| An empty line after a body | It was taken for a request. | One is ignored, as RFC 9112 recommends. | `RequestFramingTest` |

Two other leads break no promise. A feed read with a future `after_ts` returns it as `through_ts`. The range `(after_ts, through_ts]` is then empty, and the
consumer's position has not moved, so it still gets every change after the timestamp that it asked for. A URL in absolute form is what clients send to a
forward proxy; no document offers it, and it stays refused.
