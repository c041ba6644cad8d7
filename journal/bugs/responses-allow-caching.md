# A caching proxy could serve an old collection or feed page

**Found by** an independent tester, as a lead without a script: no response of the API had `Cache-Control`. RFC 9111 lets a cache choose a lifetime for such a response
to a `GET`, also for a 404 or 410. A cached collection has an old `snapshot_ts`, which the commands use as `min_ts`.

**Fix.** `ResponseStream` adds `Cache-Control: no-store` to every response that has no such header, so no route can omit it.

**Cost.** 25 bytes in each response.

**Test.** `RequestFramingTest.forbidsCachesToStoreAResponse`.
