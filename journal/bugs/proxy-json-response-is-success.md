# The clients took a proxy's JSON for success

**Found by** the independent testers of release 0.6.0 (`proxy_json_response_is_success`). A 200 with `{"status": "maintenance"}`
created a collection, counted 0 documents and reset a feed position.

**Cause.** Only commits required a field of the response.

**Fix.** Every call must name a required field, so a new call cannot omit the check. A response to `HEAD` counts only with the header
`Tidemark-Broker`; otherwise the client asks with `GET`. I rejected requiring that header everywhere, because a proxy that removes
unknown headers would fail every call. Python also no longer reuses a connection after an interim response such as 103.

**Cost.** One header in responses to `HEAD`.

**Tests.** `TidemarkClientTest.noCallTakesTheJsonOfAProxyForSuccess`, `test_no_call_takes_the_json_of_a_proxy_for_success` in
`test_transport.py`.
