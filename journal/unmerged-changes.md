# Changes that are built but not applied

These commits are in the history, and their content is not in the tree. Apply them with `git cherry-pick`.

| Commit | Change | Why not |
|---|---|---|
| `c67385be` | Merge selection only for changed partitions | It adds a timer to save a tenth of the indexer's CPU on 200 partitions, which is under 1% of a query's. |
| `f454be95` | An adaptive overload target | It failed `overload`; see [the load rule](load-rule.md). |
