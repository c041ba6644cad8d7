# A node accepted a `max_erasure_delay` that no erasure could meet (N28)

**Found by** the developers, who listed it as a known issue.

**Cause.** The delay only had to exceed the retentions and the copy hold, by any amount. With `snapshot_retention=5m` and `log_retention=2m`, 301 s was accepted, although a replaced
object stays for another minute after the merge.

**Fix.** A node refuses a delay without a margin, and names the minimum. The margin is 20 s plus twice that minute, because the schedule reserves half of it for such steps. Without a copy hold,
a shorter `snapshot_retention` replaces the minute. The sparse part of a long hold leaves the margin too. A default delay without it becomes the longer retention plus 24 hours, as before.

**Cost.** A cluster with an explicit delay within the margin must raise it, or lower a retention, before the upgrade. The minimum is 980 s with the default retentions, and was 841 s.

**What remains.** The duration of the merges depends on the data, and no check at the start can know it. The status reports an overdue erasure.

**Tests.** `ErasureSettingsTest.refusesADelayWithoutTimeForTheStepsOfAnErasure` and `aSparseCopyHoldLeavesTimeForTheStepsOfAnErasure`.
