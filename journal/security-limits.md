# Which recorded security limits are bugs

Release 0.6.0 documented these limits. A row is a bug if the product breaks a promise or is unsafe with its defaults, and a feature if a fix adds a mechanism that nothing promises.

| Row | Limit | Verdict | What remains, and why |
|---|---|---|---|
| N22 | Without `--credentials`, every local process has the whole API. | No bug | Such a node refuses any address but loopback, and refuses requests of web pages. TCP cannot tell local users apart, so any fix is a key, which is `--credentials`. A shared machine needs that option. |
| N23 | Every node certificate is fully trusted, and none can be revoked singly. | Feature | Roles in certificates would protect little: a reader has the documents, and a broker may send any command. Replacing the authority revokes a leaked key. |
| N24 | A revoked key works on a broker with the old file, and its pins last up to 24 hours. | No bug | A broker applies its own file within a second, and nothing tells it of another. Keys in the controller's state are a feature. The pins grant no access, and an admin key can list and release them. |
| N25 | Keys have no quota, expiry or audit log. A read key's pin delays erasure. | Features | The pin is the exception that P9 states. A purge names it and does not complete, and the status names it once an erasure is overdue. |
| N26 | The monitor port has no key, the Kubernetes manifests exposed it, and stored data is unencrypted. | Partly a bug, fixed | The manifests have a network policy, and [idle connections no longer fail a probe](bugs/monitor-connections-fail-liveness.md). Elsewhere the port is off by default. Encryption at rest is a feature. |
| N28 | A reindex or a tight setting could miss `max_erasure_delay`. | Bugs, fixed | See [the reindex](bugs/n28-reindex-restarts-erasure-delay.md), whose pin remains, and [the setting](bugs/n28-delay-without-time-for-erasure.md). |
| N29 | Erased text stays in backups, bucket versions and removed disks, and `recover` revives it. | No bug, but for the disks | The cluster cannot reach these copies, and a backup exists to undo a delete. A list of purged ids would itself be lost with the cluster. `purge` says that backups keep the data. It wrongly took [an undrained node](bugs/purge-misses-undrained-node.md) and [a clone's original](bugs/purge-misses-original-of-cloned-disk.md) for removed disks, which is fixed. |
| N30 | A purge leaves the unfinished uploads of earlier releases on a server that does not list them. | A bug without a fix | [No client can find them](bugs/k36-garbage-collection-misses-objects.md), or tell that server from one without uploads. Blocking on that doubt would block every purge of every upgraded cluster. A listing that fails does block. |

## Leads about erasure that needed no change

| Lead | Result |
|---|---|
| A split erasure keeps a dropped collection's deleted rows after damage. | Already fixed: a split adds the later drops to the plan. `ErasuresTest.aDropAfterAPinDoesNotHideTheDeletesBeforeIt` has that order of events. |
| A purge and a backup wait for each other. | By the code, only until the backup's `--timeout`, when it releases its pin. The default of 5 minutes is the `snapshot_retention` for which the purge waits anyway. The backup can then [lack a collection and exit with 1](bugs/replacements-starve-backup.md), and the purge completes. |
