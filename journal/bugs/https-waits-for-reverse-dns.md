# Each HTTPS connection waited for reverse DNS

- **Cause.** Helidon asks for the peer's host name before the handshake. In an early experiment with a lookup of 5 s, a new connection took 5,056 ms, and 60 ms with this fix.
- **Fix.** `ForwardOnlyResolverProvider` fails every reverse lookup at once, so the name is the address. It applies to the whole JVM; the Java client's artifact does not contain it.
- **Test.** `ReverseLookupTest.hostNameOfAPeerIsItsAddress` failed without the fix.
- **Later.** [Netty](../request-path.md) makes no such lookup, so the resolver and its test are gone.
