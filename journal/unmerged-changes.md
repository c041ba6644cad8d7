# Changes that are built but not applied

These commits are in the history, and their content is not in the tree. Apply them with `git cherry-pick`.

| Commits | Change | What it needs first |
|---|---|---|
| `df093acf`, `51d6e279` | `reindex` and `set-partitions`. The second fixes a lost write: a range with unreported entries did not list added partitions. | Lint fixes, first in `ResolvedMutation`; fault tests; the switch's delay |
| `c67385be`, `78098811` | Merge selection only for changed partitions; staggered full merges | A review and timings |
| `f454be95` | An adaptive overload target | It failed `overload`; a comparison at equal rates, and `surge` |
| `54cd44cc..fbc351ba` | A rewritten `docs/scaling.md`, and the changes made with it | A review and a test run |
