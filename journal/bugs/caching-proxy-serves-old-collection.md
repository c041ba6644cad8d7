# A caching proxy served an old collection or feed page

**Found by** the independent tester of the clients (`caching_proxy_serves_old_collection`). Behind Varnish with its defaults, the feed returned a dropped collection's upsert,
`export` wrote that collection's settings, and `import` got a cached `collection_not_found`.

**Cause.** No response of the API had `Cache-Control`, and RFC 9111 lets a cache choose a lifetime for such a response to a `GET`, also for a 404 or 410.

**Fix.** `ResponseStream` adds `Cache-Control: no-store` to every response that has no such header, so no route can omit it.

**Cost.** 25 bytes in each response.

**Test.** `RequestFramingTest.forbidsCachesToStoreAResponse` failed without the fix.
