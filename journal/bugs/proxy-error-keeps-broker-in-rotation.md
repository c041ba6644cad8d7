# Both clients kept sending to a broker whose proxy answered in its place

**Found by** the independent tester of the commands (`proxy_error_keeps_broker_in_rotation`). With one of two brokers down behind a proxy that
answered 502, 20 of 40 writes failed with an unknown outcome.

**Cause.** Any HTTP response marked the broker as healthy. Only afterwards did parsing show that the response was not the broker's.

**Fix.** A response without a valid Tidemark body excludes the broker, whatever its status, as a closed connection does.

**Cost.** The Java client scans a response up to its required field twice; I did not measure that. A proxy's refusal of a single request,
such as its 413, also moves calls away from a healthy broker for a while.

**Tests.** `TidemarkClientTest.avoidsABrokerWhoseProxyResponds` and `test_avoids_broker_whose_proxy_responds`.
