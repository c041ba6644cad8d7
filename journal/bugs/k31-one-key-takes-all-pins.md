# One key could take all pins

**Found by** the developers, as a stated limit. A `read` key with 10,000 pins prevented every other key's exports.

**Cause.** The only limit was the cluster's.

**Fix.** A key with fewer than 100 pins can create one even when the cluster has its maximum. The command names the owner, so
controller entries of earlier releases replay under the old rule.

**Cost.** Up to 100 more pins for each key. Keys still have no quota of load, and any pin still delays erasure.

**Test.** `PinLimitTest`.
