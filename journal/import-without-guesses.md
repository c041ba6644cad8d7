# Import reads each cell without regard to other rows

**Problem.** From a pipe, the list cell `1:3` was stored as one string if it preceded the file's first `c(...)`. The same pattern, in which
earlier rows or a list of likely words decided a meaning, had needed a further fix each time that someone found another file.

**Decision.** Only the record, the header and the options decide. What remains ambiguous is refused, and the message names the option.

| Deleted | Rule now | Option |
|---|---|---|
| `RangeCellCheck`, and its second pass over the file | `list` refuses `N:M` | `NAME:split` |
| Telling tuples from parenthesized words, and Python sets from PostgreSQL arrays | The opening bracket selects the syntax | `NAME:split` |
| `EscapeCheck`: one unescaped backslash disabled the check for the rest of the file | A tab-separated cell with only valid escapes is refused | `--quoting` |
| Edit distance, and a list of words for deletion | A named field that no row has is refused if another field has a value for its role | `--optional-column` |
| Whether the previous id had a digit, or the header had a rule | A possible header, totals row or line of dashes is refused | `--literal-rows` |

| Rejected by reasoning | Why |
|---|---|
| Refusing every named field that no row has | A JSON feed would fail on each day without a delete, even where a misspelling changes nothing. |
| Only a warning for such a field | A misspelt `--deleted-column` would upsert the deleted rows. |
| Refusing only the id column's exact name as an id, because tables of countries have `ID` | Tried first. A second header `ID,Body` below `id,text` then became a document silently, which is worse than a refusal that names the option. |
| Splitting a bracketed cell at commas if it does not parse | A truncated array would become wrong elements. |

**Kept.** The search for the header and its delimiter, which needs the named columns; and the refusal of aligned `psql` cells that continue on
the next line.

**Tests.** `InputFormatsTest`, `ListCellsTest`.
