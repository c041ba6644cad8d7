# Decimals, string ranges, several sort keys and intervals

A support desk's saved views need "unassigned", "by priority, then oldest first", prices, lists of group ids, ranges of ISO dates and weekly
histograms. Each got `invalid_request`. The additions had to work on existing segments and cost nothing when unused. The rejected options below
were not built or timed.

## Numbers

One order-preserving key for all numbers would need over 8 bytes and a migration of every segment. Converting everything to float64 would merge ids
above 2^53. Instead, a decimal that equals an int64 is indexed as that integer, and the others have their own term type, which reuses the integer
column. Equal numbers then have equal terms, so `eq`, `in` and facets need no comparison across types. A range is two ranges, and a sort merges two scans.

An empty array used to count as a string. With arrays of integers, that would refuse `groups in [5]` while all arrays are empty, and accept
`not groups eq "5"` as soon as one is. It now has no type.

## Ranges of strings

The index holds 64 bytes of a string and a digest. That decides every bound of up to 64 bytes, as a range of ordinals. A longer bound leaves
undecided the keys with the same 64 bytes, and only their rows' stored attributes are read. Refusing long bounds was simpler, but would exclude URLs and paths.

## Several sort keys

Comparing all keys of each row would lose the early end of the one-key scan: with five priorities, a fifth of the collection ties on the first key.
But only the tie at the cursor and the tie at the end of the page decide which rows are on the page. Each becomes a bitmap through an ordinary
filter, and the one-key scan sorts it by the next key. All keys are read only for the rows of the page.

## Intervals

In float64, `0.3 / 0.1` is below 3, which would count 0.3 under 0.2. Bounds are therefore defined in decimal arithmetic. A float64 division decides
whenever its quotient is clearly not an integer. `facet_limit` does not apply, because its default would cut a year to ten weeks.

## Timing

Median of 11 requests in ms, with `"match": "filter"` and `"count": true`, on two partitions. This is one run on a busy shared machine, with a new
connection for each request, so it shows only large differences.

| Option | 2,000 documents | 300,000 |
|---|--:|--:|
| None | 2.3 | 2.2 |
| `"exists": false` | 2.3 | 3.2 |
| Range of strings; of decimals | 2.1; 2.4 | 3.1; 3.2 |
| `in` on arrays of integers | 2.0 | 2.5 |
| One; two; three sort keys, the first with five values | 2.1; 2.4; 2.6 | 2.2; 2.7; 2.9 |
| Facet with five values | 2.1 | 2.7 |
| Weeks of unique timestamps; 400 intervals of decimals | 2.2; 3.3 | 17.3; 13.4 |

Intervals remain the slowest: they decode and divide each distinct value. Finding each interval's range of ordinals once would avoid that.
