# A Python write that could not be encoded blocked later writes of its ids

**Found by** the independent tester of the commands (`python_unsent_write_blocks_ids`). After a NaN or a `datetime` had raised, the corrected
batch waited for the first one's deadline, or failed with `unavailable`.

**Cause.** The fix of `python_interrupted_write_undoes_later_write` takes any exception during an attempt for an unknown outcome, and the
attempt began before its body was encoded.

**Fix.** An attempt is in flight only once its request is encoded, as in the Java client. **Cost:** none.

**Test.** `test_write_that_cannot_be_encoded_delays_no_later_write`.
