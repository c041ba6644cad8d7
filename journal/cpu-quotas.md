# CPU quotas in containers

**Problem.** The indexer paces deferrable work by the idle time in `/proc/stat`, which describes the host. With a quota of 4 CPUs on 64, it saw
60 idle CPUs while it throttled the readers of its own container. This came from reading the code, not from a run.

| Option | Result |
|---|---|
| `OperatingSystemMXBean.getCpuLoad` | Not tried. It returns one load, and we need the affinity mask and the quota as separate limits. |
| Use the quota's sample in place of the host's | Rejected: an indexer alone in its container would stop yielding to the readers in other containers of a saturated host. |
| One sample for each limit (the allowed CPUs, the group, each ancestor), and the tightest decides | Chosen. The rule for one sample is unchanged. |

In `DeferrableWorkShareTest`, with a quota of an eighth of an idle host, the share is 0.3 when other processes use half of the quota and 0.02 when they
saturate it, as on a machine of the quota's size. It has not run in a real container. Version 1 of control groups is not read.
