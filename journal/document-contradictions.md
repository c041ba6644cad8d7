# Contradictions between the documents of 0.6.0

The independent reviewers of the promises listed these. Where a page promised more than the product does, the promise stays, and the gap is a bug.

| Id | Subject | Decision |
|---|---|---|
| D4 | Pages never skip a hit, but approximate ones can | P5 stays. The gap is the bug [n19](bugs/n19-vector-pages-omit-documents.md). |
| D5, OD1 | No fault costs a right answer, but one of RAM can | The promise stays. The gap is the bug [N15](bugs/n15-resident-block-changes-in-ram.md). |
| D6 | P8 against the refusals on 40 readers | P8 stays. Refusals near capacity are a known issue, and that run cannot be repeated on one machine. |
| D7 | Large writes do not affect other collections, but an import can | The sentence stays. The gap is the bug [K51](bugs/k51-import-delays-searches.md). |
| D9, OD6 | What a pin does for a cursor | P5 names the explicit `snapshot_ts`, and the expiry at a replacement or a reindex. Both were documented elsewhere, and fail loudly. P9 stays; a reindex that delays an erasure is the bug [N28](bugs/n28-reindex-restarts-erasure-delay.md). |
| D12 | JSON fractions in `import` | [Fixed in the product](bugs/import-changes-numbers.md). |
| D13, D14, D15, D19, D20 | Patches, `null`, conditions, settings, `collapse`, `prefix` | The general sentence now names its exception. |
| D16 | The partition count never changes a response | It changes no score of a lane. The page now says that it can change the approximate hits. |
| D17 | Recall figures | The gate is stated with both of its ranks. The changelog no longer gives a figure of 0.5.0 that this release's own manual contradicts. |
| D18 | Two defaults of `version_unit` | [Fixed in the product](bugs/n11-import-unit-skips-later-writes.md). |
| D21, OD11 | "An accepted loss", and timings of `recover` | The words are removed, and the timings say which path they measured. |
| OD2 | A lost segment affects no other collection | [Backups](bugs/n34-lost-object-fails-every-backup.md) and [other partitions' erasure](bugs/n27-lost-segment-stops-erasure.md) are fixed in the product. |
| OD3, OD4 | What `recover` changes and publishes | Both sentences are now exact. |
| OD5 | A copy of the store is completed without loss, but not its loaded rows | The sentence stays. The gap is the bug [n2](bugs/n2-loaded-rows-not-repaired.md). |
| OD7 | Which of two nodes with one name exits | The changelog now agrees with the manual. Two indexers with one address are [fixed in the product](bugs/returned-indexer-stops-flushes.md). |
| OD8 | The job pattern of an alert | [Fixed in the rule](bugs/broker-alert-matches-monitor-job.md). |
| OD9, OD10 | Caches, and searches on a full disk | The pages name the last copy, and tell a low disk from a full one. |
| OD12 | Tested upgrades, and rolling upgrades | `UpgradeTest` opens every release. The manual says that these upgrades stop all nodes. |
