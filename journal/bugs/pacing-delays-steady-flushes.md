# Pacing made the flushes of a steady write load fall behind

- **Found by** the independent tester of the store fixes (`operator/idle_priority_process_starves_flushes`).
- **Symptom.** The indexer's CPU also ran a busy loop of idle priority. At 20 searches and 2,000 upserts a second, the oldest flush was 73 s old after two minutes.
- **Cause.** The [fix of K39](k39-drain-takes-cores.md) limited the indexer to 4% of its CPU until the lag had grown by 10 minutes.
- **Fix.** Once the backlog of a pause or a restart is flushed, `DeferrableWorkShare` lifts the limit at a lag growth of one `flush_interval`, at least 10 s.
  Until then, the lag may still grow by 10 minutes. In the same script, the oldest flush was then at most 19 s old.
- **Test.** `DeferrableWorkShareTest.smallLagGrowthEndsTheDelayOnceTheBacklogIsFlushed`.
- **Cost.** An import stops yielding to searches at that lag, as does the drain after an outage of the store. The effect was not measured.
- **Failed attempt.** With 10 s during a drain too, K39's case of `AvailabilityTest` failed in its one run, without the class's other cases.
