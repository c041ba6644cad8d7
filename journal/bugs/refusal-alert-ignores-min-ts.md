# `TidemarkRequestsRefused` missed the refusals that the clients usually get

**Found by** the independent tester of the clients. During a lag, 24 of 26 searches got `min_ts_not_reached`, because the clients read their own writes by default. The rule did not count that code,
nor the refusal of a whole batch.

**Fix.** It counts both. **Cost.** A client that keeps sending too high a `min_ts` fires the alert.

**Test.** A case in `deploy/prometheus/alerts-test.yml`, which failed before.
