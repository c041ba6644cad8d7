# A reader that was cut off from only the log was not replaced

**Found by** an independent tester, as a lead: such a reader still had two partitions after 40 s.

**Cause.** Installing a manifest advances a replica's applied timestamp. After each flush the reader looked caught up for a moment, which restarted
its `replica_timeout`.

**Fix.** The heartbeat reports only what the replica's log subscription has delivered. Brokers still see all that it can serve.

**Test.** `StalledReplicaTest.manifestsDoNotHideAStalledLogSubscription`.

**Cost.** A reader whose subscription is too slow is replaced even if flushes keep it current.
