# Two leads on large writes that did not reproduce

Both ran on separate processes with 448 MiB of heap, one replica and four cores. The figures are single runs. Nothing was changed.

**A patch's estimate of work omits the expansion of the stored text.** That is true of the code: the estimate has the stored size, and normalization can make a text 11 times as long.
It stopped no node and refused no read. 24 documents of 240 kB, just below the size that starts a backlog, were patched for 15 s, while another collection wrote and then searched with `min_ts` and the default timeout.

| Text | 16 clients: failed searches, longest | 12 patches in one request, every 2.5 s |
|---|---|---|
| U+FDFA | 0 of 263, 0.43 s | 0 of 676, 0.27 s |
| U+3316, multilingual analyzer | 0 of 463, 0.26 s | 0 of 1,010, 0.28 s |
| Distinct ASCII words | 0 of 346, 0.18 s | 0 of 896, 0.06 s |

An exact estimate would read every patched text on the subscription's thread, which is the work that the estimate exists to keep off it.

**N81: large writes once blocked a collection's hybrid searches for 100 s.** Four clients sent writes of 15 MB of distinct words through two brokers for 45 s, beside one spinning process for each core.
The collection's searches failed for at most 19.6 s in hybrid mode and 19.4 s in keyword mode, with a `too_stale` that names the large write, and succeeded 11.5 s after the last write. No node stopped.
That is the documented wait for a collection's own [backlog](../collection-backlogs.md). Nothing was specific to the vector lane, and the 100 s did not recur.
