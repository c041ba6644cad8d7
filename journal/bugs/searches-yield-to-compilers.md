# Searches missed their deadline behind work that could wait

- **Found by** the developers: `MergerFaultTest` missed its 80% of successful searches on 4 cores, and once on a busy machine.
- **Symptom.** 135 of 207 searches succeeded, even after [the warm-up's fix](r2-new-cluster.md). In a repeat with `verify`, the failures were `deadline_exceeded`.
- **Cause.** Search threads ran at nice 5, below the JIT compilers and the indexer. In 18 s of that repeat, the keyword readers' search threads ran for 2 s
  and waited 62 s for a core, while the nodes' compilers ran for 26 s.
- **Fix.** Searches have the priority of their process. Large writes, downloads and merges keep their lower ones.
- **Test.** `WorkerPoolTest`. The unchanged `MergerFaultTest` then passed on 4 cores.
- **Cost.** Not measured again. [Earlier runs](../background-budget.md#thread-priorities) showed no difference below saturation; [at saturation](../goodput.md),
  nice 5 had halved the write p99 of an older design.
- **Failed attempt.** With C2 at nice 10, the search threads still waited 26 times as long as they ran: the other threads took the time.
