# One collection's blocked reads made a broker refuse another's

- **Found by** the developer who worked on response memory.
- **Symptom.** A collection without a running read got `overloaded` for 7 of 211 searches, while another's reads waited for memory.
- **Cause.** Those reads keep their permits for up to 5 s. Once the shared window shrank below their count, no other read could start.
- **Fix.** A read starts whatever the shared window holds, if its collection stays within 8 reads and within an equal share of that window.
  Thousands of small collections are therefore still limited together.
- **Test.** `ReadQueueTest.blockedReadsOfOneCollectionLeaveAnotherItsMinimumWindow`, which fails without the fix. The load that showed the bug was not run again.
- **Cost.** The running reads can exceed the shared window by those shares.
