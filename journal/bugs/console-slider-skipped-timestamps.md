# The console's slider spanned skipped timestamps

**Found by** the independent tester of the clients. After a restart, positions in the downtime got `snapshot_expired`.

**Cause.** The slider started at `gc_horizon_ts`, which a restart leaves before the skipped range.

**Fix.** The status has `resumed_ts`, and the slider starts there at the earliest. Earlier snapshots need a pin or the API.
A key that may not read the status can still select a skipped timestamp, and gets `snapshot_expired`. That is the documented behaviour:
[such a key's slider](../../docs/console.md#with-credentials) spans five minutes or back to its oldest pin, and [the API](../../docs/api.md) refuses a skipped timestamp.

**Test.** `console/tests/states.test.js`.
