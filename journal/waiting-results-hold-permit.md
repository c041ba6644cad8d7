# Searches that wait for the vector lane hold a broker's permit (open)

- **Found by** the independent tester of the broker's fixes. Release 0.4.0 passed the same script, so the [result quota](received-results-exhaust-broker.md) caused it.
  That fix stays, because it ended a crash.
- **Symptom.** A broker had 448 MiB, and the only vector reader was paused. After 130 hybrid searches with a `rank_window` of 1,000 and ids of 307 bytes,
  another collection's get of 500 kB got `overloaded`.
- **Cause**, from the code. Once a collection's keyword results fill its quota, a search repeats its query with a permit. It keeps that permit while it waits
  for the vector lane, and below 1 GiB a broker has only one.
- **Fix.** None was attempted.
- **Test.** `WaitingSearchPermitTest` is expected to fail. It shows the held permits within one collection.
