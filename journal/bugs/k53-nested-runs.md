# Losing one reader nearly doubled another's load (K53)

- **Found by** the developers of [chained placement](../chained-placement.md#costs).
- **Symptom.** With zones of 17 and 16 readers, the worst loss of one gave a peer 1.82 times the mean load. With equal zones it is 1.12.
- **Cause.** Each reader owned consecutive partitions, so a shorter run of one zone lay inside a longer run of the other.
- **Fix.** In the larger zone, one run crosses each boundary between two runs of the smaller zone. Its surplus readers own scattered partitions
  from the middle of the smaller zone's runs. An existing cluster gets this chain when a reader next joins or is drained.
- **Test.** `ChainedPlacementTest`: `theLossOfAReaderIsSpreadBetweenZonesOfUnequalSize` and `surplusReadersOfAZoneShareFewPartitionsWithEachPeer`. Both fail without the fix.
- **Cost.** A merger's range can touch more readers.

The planner ran in `SimulatedLane` with 200 partitions. Each cell is before → after.

| Readers in each zone | 3, 2 | 17, 16 | 32, 16 | 30, 6 | 20, 6, 6 | 110, 90 |
|---|---|---|---|---|---|---|
| Load after the worst loss, under optimal routing | 1.68 → 1.25 | 1.82 → 1.03 | 1.68 → 1.14 | 1.26 → 1.08 | 1.60 → 1.12 | 2.00 → 1.20 |
| Readers of the widest range of 20 partitions | 3 → 3 | 6 → 6 | 8 → 9 | 6 → 16 | 5 → 7 | 21 → 26 |

**Failed attempt.** Splitting every run of the larger zone into two halves spread the load too. But a successor that starts before a drain makes the zones
unequal for a while, and that then took 201 downloads among 200 readers, instead of under 20.

**Not changed.** A partition's calls cannot be divided once it has one replica. With two very unequal partitions on each reader, or a second loss while a run is vacant,
a reader can therefore still get all calls of both of its partitions. That is the stated limit of P8.
