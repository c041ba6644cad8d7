# The backup went to the store's S3 server

**Found by** the independent tester of the deployment, with `backup_uses_store_endpoint`. `BACKUP_AWS_ENDPOINT_URL_S3` named a second server, and all objects
were written to the first.

**Cause.** Without `BACKUP_AWS_ENDPOINT_URL`, the SDK read the process's own endpoint variables. A backup on AWS of a store on MinIO had the same fault.

**Fix.** The backup's variables always yield an explicit endpoint: one of theirs, or that of AWS for their region. The SDK also reads `AWS_CONTAINER_*`
by itself, so a `BACKUP_AWS_CONTAINER_*` with another value is refused.

**Cost.** A setup that relied on the store's endpoint must set `BACKUP_AWS_ENDPOINT_URL`.

**Tests.** `S3ConnectionTest.backupVariablesNeverSelectTheEndpointOfTheStore`, `backupVariablesNeverSelectTheContainerCredentialsOfTheStore`.
