# Usage, slow queries, and each node's health

## Problem

An operator could not find the expensive tenant or query, and only brokers had a readiness check and metrics. The main job's cost must not change.

## Options

Only the chosen options were built. The others were rejected by reasoning.

| Question | Choice | Alternatives |
|---|---|---|
| Cluster-wide totals | Each node counts in memory, and the asked broker calls them all. | Totals in heartbeats cost in proportion to the tenants even if nobody asks. Durable totals need Raft entries, and serve billing, which is not the goal. Prometheus labels multiply every series by the tenants. |
| Which tenant is expensive | The readers' worker time | A latency sum rises for every tenant that waits behind the expensive one. It is reported too. |
| `stored_bytes` | Up to 512 sampled rows of each source, in a statistics round | A segment's size times the collection's share of its rows is wrong for exactly the tenant with large documents. An exact sum reads every row, or changes the format. The round gives a fresh snapshot and failover for free. |
| Stage times | The listener of the stage histograms also adds to a `ScopedValue` of the request. | The timer of `explain` reads the clock again, and has no lanes. |
| The query in the log | Its shape: option names, field names and sizes | A query is often a whole ticket, and a log outlives every erasure. |
| A node's endpoints | The JDK's HTTP server on an optional port | The broker's server needs a cluster view, and liveness must answer while the node waits for one. A default port would stop the second node on a machine after an upgrade. |
| A node's readiness | A function of its latest heartbeat and its view | Asking the controller makes every node unready with it. |

## Cost

A read allocates one trace and makes up to two atomic additions on the broker, and one for each call on a reader. A batch reads the clock twice more.
In CPU profiles of whole clusters with 1M documents, the frames of this accounting had 26 of 26,619 samples of the brokers and readers on `real-text`, and 27 of
34,125 on `200-partitions`: 0.1%, and up to 0.45% of a broker. That is below the noise of a comparison of two builds, so none was run.

## Kubernetes

No cluster was available. The output of `kubectl kustomize` passed the schemas of the npm package `kubernetes-models`. A script then expanded each
pod's arguments and environment, and ran the ten pods on loopback addresses under their DNS names, with TLS and a directory for the store. All probes
succeeded, an import and a search worked, and a log pod with an emptied volume was ready again after 5 s. Scheduling, volumes, DNS and the image are untested.
