# A reindex on a slow disk neither switched nor failed

**Found by** the independent tester of the leads (`reindex_never_switches_on_slow_disk`). With 200 ms fsyncs and four writes a second, the command
still ran after 150 s, and its pin delayed all erasures.

**Cause.** A step held the writes only after a round below 750 ms, and the command counted only the steps that held them.

**Fix.** A round with one record cannot get shorter, so it is followed by an attempt to switch, whatever its duration. After 8 such attempts the command fails
and names that duration. It also fails once larger rounds have reached the end of the feed for 10 minutes without becoming short. A failure drops the copy and releases the pin.

I first allowed all 20 attempts. One run of the script then switched, and the next was still trying after 150 s.
I rejected a longer hold on slow disks, because writes are promised a delay of at most 1 s.

**Cost.** A reindex that would have outlasted a slow disk, or a long import, can now fail.

**Tests.** `ReindexStepTest.triesTheSwitchIfOneRecordIsSlow`, `ReindexInputTest.slowCommitsEndTheCommandEarlyAndAreNamed`. No test waits for the 10 minutes.
