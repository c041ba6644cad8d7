# Small reads of the change feed closed slow uploads

**Found by** the independent tester of the write-path fixes. Beside 96 consumers of 3 kB pages, a broker reset uploads at 100 kB/s.

**Cause.** Every read [reserved 12 MiB](change-feed-exhausts-broker.md), and a broker that lacks request memory closes slow transfers.

**Fix.** A read reserves 2 MiB, for the shards' small pages and one parsed record, and the other 10 MiB once its changes exceed
256 KiB. It therefore takes six times as many small reads to fill the budget.

**Test.** `FeedPageBudgetTest`.

**Cost.** A read can be refused as `overloaded` after it has started.
