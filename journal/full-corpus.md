# 3 billion documents on 400 readers

## Questions that need many machines

1. Can a machine of 2 cores, 8 GiB and 24 GB of disk build a partition of 15M documents through S3, and at what rate does a MinIO machine move it?
   Do readers of that size then answer 300 queries/s within 150 ms, over a network? Four partitions on 8 readers answer this.
