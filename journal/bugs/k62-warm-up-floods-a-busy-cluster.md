# A restarted broker's warm-up saturated the readers (K62)

- **Found by** the developers, whose restart of a broker at 450 queries/s failed 688 of 40,877 searches.
- **Symptom.** At 300 searches/s of 16 one-partition collections, a restarted broker sent 16,011 searches at full speed, and the clients' median
  latency rose from 8 to 20 ms. With all readers on one core it rose from 5 to 23 ms. **No request failed in either run,** so this is the likely cause of K62, not a proven one.
- **Cause.** The warm-up limits itself on a busy cluster, but took the calls to one replica of one partition for the cluster's search rate.
  Searches of small collections are divided between all partitions, so a busy cluster counted as idle.
- **Fix.** Each broker reports its clients' search rate, and the warm-up adds them. From 10 searches/s on, it adds a tenth, or at least 10 a second, for 10 s.
  A restart at 300 requests/s, mostly of a wide collection, then sent 172 searches.
- **Test.** `ReadinessTest.limitsAWarmUpOnlyWhileLiveBrokersAreBusy` and `reportsTheSearchesOfClientsButNotThoseOfAWarmUp`. They need the new field, so they were not run without the fix.
- **Cost.** A broker that joins a lightly loaded cluster is less warm than before.
- **Rejected.** The sum of the readers' call rates would count one broker's warm-up as clients, and leave the other brokers cold after a full restart.
