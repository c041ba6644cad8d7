# A directory's temporary file was read as an S3 upload id

**Found** as a lead by the independent tester of the operator's tools, and reproduced against MinIO with a file of 4 MiB.

**Cause.** A directory's unfinished copies and S3's records of multipart uploads are both named `.upload-KEY~UUID`. After a move to S3,
the indexer read such a copy whole into memory and sent it in a URL. The server reset the connection, so the file was never deleted.

**Fix.** At most 2 KiB are read. Content that is longer, empty or not printable ASCII is no upload id, and the object is only deleted.

**Test.** `S3ObjectStoreTest.deletesATemporaryFileThatWasCopiedFromADirectory`.

**Cost.** None.
