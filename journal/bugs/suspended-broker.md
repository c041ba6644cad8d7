# A suspended broker could answer from a stale snapshot

- **Cause.** Linux's monotonic clock stops during a suspension, so the last freshness proof still looked new afterwards. Found by reading; no machine was suspended.
- **Fix.** A proof also ages by the difference between the two clocks since its request, in either direction, because a step back can hide a suspension. A proof that was requested after
  the read's arrival holds at any wall clock, so even a clock that jumps all the time costs one refresh of 200 ms, and no refusal.
- **Limit.** A hypervisor that stops both clocks leaves the broker no evidence.
- **Test.** `FreshnessProofTest.wallClockStepExpiresOnlyTheEarlierProofs` failed in all five cases without the fix.
