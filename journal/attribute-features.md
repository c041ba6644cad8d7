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
