# Losing one reader can double another's load (open: K53)

- **Found by** the developers of [chained placement](chained-placement.md#costs).
- **Symptom.** With zones of 17 and 16 readers, the worst loss of one gives a peer 1.82 times the mean load. With equal zones it is 1.12.
- **Cause.** Each reader owns consecutive partitions, so a shorter run of one zone lies inside a longer run of the other.
- **Fix.** None was attempted: it needs runs that are not consecutive, which widen the mergers' ranges. Use zones of equal size, or keep readers below half of their capacity.
- **Test.** `ChainedPlacementTest.theLossOfAReaderIsSpreadBetweenZonesOfUnequalSize`, an expected failure.
