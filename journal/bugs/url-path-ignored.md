# The path of a broker URL was dropped

**Found by** the independent tester of the clients. `import --url http://PROXY/staging` wrote to the proxy's default route.

**Cause.** The Java client checked only the scheme and the host.

**Fix.** Both clients refuse a URL with a path, a query or a fragment.

**Tests.** `TidemarkClientTest.refusesUrlComponentsThatItWouldNotSend`, and its counterpart in `test_transport.py`.
