# Four things that proxies do misled the clients

**Found by** the independent testers of the clients, as leads without scripts. Each test failed without its fix.

| The proxy | Result and cause | Fix | Test |
|---|---|---|---|
| Repeats a `DELETE` on another broker after a lost response, as HTTP allows | The call got `collection_not_found`, a refusal, although it had dropped the collection. | Both clients send `POST /v1/collections/{name}/drop`, which a proxy must not repeat. | `ProxyTest.aDropSucceedsBehindAProxyThatRepeatsIdempotentMethods`, `test_proxy.py` |
| Sends 102 or 103 before the response | Python's `http.client` skips only 100, so every call got `no_response`. | The client skips all interim responses. | `test_proxy.py` |
| Answers a `HEAD` with its own 502 | The Java client counted that as a broker's response, and kept the address in its rotation. | Only a response with `Tidemark-Broker` counts. | `ProxyTest.avoidsAProxyThatAnswersAHeadItself` |
| Sends its own 503 with a long `Retry-After` | Both clients slept that long before they tried another broker. | Only a broker's `Retry-After` counts. | `ProxyTest.ignoresTheRetryAfterOfAProxy`, `test_proxy.py` |

**Rejected.** Taking `collection_not_found` for success would hide a misspelt name. Recognizing the repetition by its deadline needs a record of every drop in the controller.

**Cost.** One more route, with the operation `post_drop` in the metrics. A drop by the clients needs brokers of 0.7.0. A plain `DELETE` can still be repeated.
