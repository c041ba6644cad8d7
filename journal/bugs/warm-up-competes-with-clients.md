# A broker's warm-up went on after clients arrived

- **Symptom.** In an early profile, a warm-up began on an idle cluster, and half of the clients' 500 queries/s were refused until it ended.
- **Cause.** It read the cluster's load only at its start. Its searches also shared a counter with the clients', so a warming broker reported a client rate of 0.
- **Fix.** The warm-up has its own counter. It ends at 10 client searches a second on its own broker and, if it has no rate limit, on all brokers together, which it polls every 250 ms.
- **Rejected.** Ending at the first client search: one health probe would leave every broker cold.
- **Test.** `WarmUpTest.endsWhenClientsSearch` saw 16,214 keyword queries without the fix. The refusals under load were not measured again.
- **Unchanged.** A broker that joins a busy cluster adds a tenth of its rate for 10 s. `LaneWarmUp` is 128 rounds on one background thread, while brokers use that reader only as a last resort.
  `ReadPathWarmUp` sends one search at a time for 2 s. Writes do not end a warm-up.
