# 3 billion documents on 400 readers

## Questions that need many machines

1. Can a machine of 2 cores, 8 GiB and 24 GB of disk build a partition of 15M documents through S3, and at what rate does a MinIO machine move it?
   Do readers of that size then answer 300 queries/s within 150 ms, over a network? Four partitions on 8 readers answer this.
2. With four partitions, each must find a quarter of the collection's hits, and the vector lane scans far more than with 200. What does a search cost
   once the rule extrapolates, from 13 partitions, and what is the goodput then? A tenth of the target answers this: 20 partitions on 40 readers.
3. Two cores are too few. Do vector readers of 8 cores and keyword readers of 4 hold 300 queries/s on the same partitions, as the fitted costs predict?
