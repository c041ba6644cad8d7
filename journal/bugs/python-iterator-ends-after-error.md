# Python's iterators ended after an error

**Found by** the independent testers of release 0.6.0 (`python_iterator_ends_after_error`). A caller that repeated `next` after an
outage got `StopIteration` with 10 of 100 documents.

**Cause.** A generator that has raised is exhausted.

**Fix.** `PageIterator` and `HitIterator` are classes that advance only after a success.

**Cost.** The iterators have no `close` or `send`, which their declared type never had.

**Tests.** `test_iterators_continue_after_an_error` in `test_transport.py`.
