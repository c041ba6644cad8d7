# An import stopped silently at a damaged gzip member

**Found by** the independent tester of the clients. Of three concatenated parts only the first was imported, with status 0, if
the second had a damaged or truncated header or was not compressed.

**Cause.** The JDK's `GZIPInputStream` takes any failure to read the next member's header for the end of the file.

**Fix.** Commons Compress reads the file and reports such bytes. Used directly it lost the rows just before the damage, because
one `read` continues into the next member and throws although it has produced bytes. `StrictGzipInputStream` returns those bytes
first.

**Test.** `InputFormatsTest.readsEveryGzipMemberOrFailsAfterTheIntactOnes` truncates the second member at every length.

**Cost.** A new dependency. Padding after the last member is an error too.
