# 400 readers at the target's rate

## Questions that need many machines

1. What does each role cost with TLS, S3 and a real network, at 15,000 to 25,000 queries/s and at 50,000 changes/s? One machine carries neither rate.
   Forty readers on 20 partitions each get the calls of one of 400. With 200 partitions, the same machines have the whole write path.
2. Do 400 readers hold 150 ms at those rates, and through faults?
