# One broken S3 listing failed a backup

**Found by** the independent tester of histories, with `stalled_listing_fails_backup`. A response stalled or ended in its body, and `backup` and `recover` exited with 1.

**Cause.** The SDK does not retry a failure of its XML parser. `S3Download` did not repeat a response without bytes.

**Fix.** The S3 and STS clients retry every request whose XML cannot be parsed. A download gives up after three consecutive responses without bytes.

**Cost.** A server that always stalls is reported after three timeouts instead of one.

**Test.** `S3BodyRetryTest`.
