# The read queue refused reads in a short slowdown or a burst

- **Found by** the reviewer of the [changed fault tests](../fault-testing.md). The rewrite of the queue had dropped a test that allowed no refusal in either case.
- **Symptom.** In simulation at 3,000 of 4,000 reads/s, half of the capacity for 1 s refused 992 reads, and a burst of 2,000 refused 1,117.
- **Cause.** New reads overtook those that had waited for 20 ms, unless the backlog was already shrinking. The overtaken reads expired,
  and the first expiry began the shedding. In their order of arrival, all would have started in time.
- **Fix.** Reads keep that order while the backlog is transient: it shrinks, or it has grown for under 1.2 s and is at most one second of reads.
  Collections with equally many running reads follow the same rule.
- **Test.** `ReadQueueTest`: `halfOfTheCapacityForOneSecondRefusesNothing` (1, 10 and 5,000 collections), `aBurstOfHalfASecondOfCapacityRefusesNothing`
  and `aPauseASlowdownAndABurstInSuccessionRefuseNothing`. All failed before the fix.
- **Cost.** When a mild overload begins, all reads wait for up to half of their timeout for about 1.2 s, and the shedding starts later.
- **Failed attempts.** A round robin of collections still refused 903 reads of 5,000 collections. Counting a backlog that shrinks
  by expiry as transient made 1,624 answers late in a surge; `aSurgeAfterNormalLoadMakesLessThanHalfASecondOfAnswersLate` now checks that.
- **Not shown.** The refusals on real clusters (8% at 2,400 queries/s in K47; K66, K67, K70) were not measured again, and may have other causes.
