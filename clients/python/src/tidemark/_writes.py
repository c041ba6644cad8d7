"""Commit deadlines, and the order of writes after an unknown outcome."""

import dataclasses
import functools
import itertools
import re
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any, TypeVar

from tidemark._locks import ProcessLocks
from tidemark._transport import Body, Transport, encode_body
from tidemark.errors import TidemarkError

# Timestamps stop while the controllers have no leader, so an estimate can be ahead by its sample's age.
_MAX_SAMPLE_AGE_SECONDS = 10
# The estimate lags the cluster by a response's latency, which must not use up a short timeout_ms.
_MIN_COMMIT_WINDOW_MS = 1000
_MAX_DEADLINE_RENEWAL_COUNT = 2
_POLL_INTERVAL_SECONDS = 0.1
_WAIT_MARGIN_SECONDS = 2
_COLLECTION_WINDOW_MS = 5000
_COLLECTION_TIMEOUT_MS = 30_000
# Stands for all ids of a collection. No document has it.
_ALL_IDS = ""
# Unlike a write, this request returns the timestamp also while the collection is missing or writes are refused.
_TIMESTAMP_SUFFIX = "/replace?commit_deadline_ts=0"
# The API specifies this end of the message of commit_deadline_passed.
_LATEST_TIMESTAMP = re.compile(r"latest timestamp (\d+)$")

_Key = tuple[str, str | None]
"""A path and an id, which is None for the state that `commit_state` sets."""

_Request = TypeVar("_Request")


class _Attempts:
    """The attempts of one call, each with its own deadline."""

    def __init__(self, estimate_deadline: Callable[[], int]) -> None:
        self._estimate_deadline = estimate_deadline
        self.sent_deadline_ts = 0
        """The deadline of the attempt in flight."""
        self.unknown_through_ts = 0
        self.unknown_outcome: TidemarkError | None = None

    def start_attempt(self, encode_request: Callable[[int], _Request]) -> _Request:
        """Passes the deadline to `encode_request`. If that raises, nothing is sent, so no attempt is in flight."""
        deadline_ts = self._estimate_deadline()
        request = encode_request(deadline_ts)
        self.sent_deadline_ts = deadline_ts
        return request

    def record_failure(self, error: TidemarkError) -> None:
        if error.is_outcome_unknown:
            self.unknown_outcome = error
            self.unknown_through_ts = max(self.unknown_through_ts, error.commit_deadline_ts or self.sent_deadline_ts)
        self.sent_deadline_ts = 0


class WriteSender:
    """Sends writes so that one with an unknown outcome, which a paused broker may still hold, cannot undo a later one.

    Every write has a `commit_deadline_ts`, and a later write of one of its ids waits until the cluster has passed that
    timestamp. An error in the estimate of the cluster's timestamp changes only the length of that wait. A drop or a
    replacement counts as a write of all ids of its collections. A call that sets a state, such as a creation, is
    ordered in the same way, but is repeated after an unknown outcome.
    """

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._sample = (0, time.monotonic() - _MAX_SAMPLE_AGE_SECONDS)
        """The last timestamp received, and the monotonic time of its arrival."""
        self._pending_deadlines: dict[_Key, int] = {}
        """By path and id, the deadlines of the writes with an unknown outcome, until the cluster has passed them."""
        self._locks = ProcessLocks()

    def commit_write(self, collection_path: str, body: Mapping[str, Any], commit_deadline_ts: int | None) -> int:
        """Returns `commit_ts`. The caller orders later writes itself if it sets `commit_deadline_ts`."""
        path, timeout_ms = collection_path + "/write", body["timeout_ms"]
        keys = itertools.chain([(collection_path, _ALL_IDS)], _iterate_keys(collection_path, body))
        read_timestamp = functools.partial(self._read_write_timestamp, path, timeout_ms)
        self._wait_for_pending_deadlines(keys, read_timestamp, timeout_ms)
        send_write = functools.partial(
            self._transport.execute_call,
            "POST",
            path,
            timeout_ms=timeout_ms,
            is_repeatable=False,
            required_field="commit_ts",
        )
        if commit_deadline_ts is not None:
            try:
                return self._record_timestamp(
                    send_write({**body, "commit_deadline_ts": commit_deadline_ts})["commit_ts"]
                )
            except TidemarkError as error:
                if not error.is_outcome_unknown or error.commit_deadline_ts is not None:
                    raise
                raise dataclasses.replace(error, commit_deadline_ts=commit_deadline_ts) from error

        def send_attempts(attempts: _Attempts) -> Any:
            return send_write(
                lambda: attempts.start_attempt(lambda ts: encode_body({**body, "commit_deadline_ts": ts})),
                failure_listener=attempts.record_failure,
            )

        self._refresh_sample(read_timestamp)
        window_ms = max(timeout_ms, _MIN_COMMIT_WINDOW_MS)
        response = self._commit_with_estimated_deadline(send_attempts, window_ms, _iterate_keys(collection_path, body))
        return self._record_timestamp(response["commit_ts"])

    def commit_collection_change(
        self, method: str, path: str, body: Body | None, collection_paths: Sequence[str], timestamp_field: str
    ) -> int:
        """Sends a drop or a replacement of the collections at `collection_paths`, and returns its timestamp."""
        timestamp_path = collection_paths[0] + _TIMESTAMP_SUFFIX
        read_timestamp = functools.partial(self._read_write_timestamp, timestamp_path, _COLLECTION_WINDOW_MS)
        with self._locks.get_lock():
            pending_keys = [key for key in self._pending_deadlines if key[0] in collection_paths]
        self._wait_for_pending_deadlines(pending_keys, read_timestamp, _COLLECTION_TIMEOUT_MS)
        self._refresh_sample(read_timestamp)
        keys = [(collection_path, _ALL_IDS) for collection_path in collection_paths]
        response = self._commit_command(method, path, body, keys, timestamp_field, is_repeatable=False)
        return self._record_timestamp(response[timestamp_field])

    def commit_state(self, method: str, path: str, body: Body | None, required_field: str) -> Any:
        """Sends a request that sets the state at `path`, and that has the same effect if it is repeated."""
        # With deadline 0 the request itself returns the timestamp, so that needs no other access.
        timestamp_path = path + "?commit_deadline_ts=0"
        read_timestamp = functools.partial(self._read_timestamp, method, timestamp_path, body, _COLLECTION_WINDOW_MS)
        self._wait_for_pending_deadlines([(path, None), (path, _ALL_IDS)], read_timestamp, _COLLECTION_TIMEOUT_MS)
        self._refresh_sample(read_timestamp)
        return self._commit_command(method, path, body, [(path, None)], required_field, is_repeatable=True)

    def _commit_command(
        self,
        method: str,
        path: str,
        body: Body | None,
        keys: Iterable[_Key],
        required_field: str,
        *,
        is_repeatable: bool,
    ) -> Any:
        def send_attempts(attempts: _Attempts) -> Any:
            return self._transport.execute_call(
                method,
                lambda: attempts.start_attempt(lambda ts: f"{path}?commit_deadline_ts={ts}"),
                body,
                is_repeatable=is_repeatable,
                required_field=required_field,
                failure_listener=attempts.record_failure,
            )

        return self._commit_with_estimated_deadline(send_attempts, _COLLECTION_WINDOW_MS, keys)

    def _refresh_sample(self, read_timestamp: Callable[[], int]) -> None:
        if time.monotonic() - self._sample[1] >= _MAX_SAMPLE_AGE_SECONDS:
            read_timestamp()

    def _commit_with_estimated_deadline(
        self, send_attempts: Callable[[_Attempts], Any], window_ms: int, keys: Iterable[_Key]
    ) -> Any:
        def estimate_deadline() -> int:
            sample_ts, sample_time = self._sample
            return sample_ts + int((time.monotonic() - sample_time) * 1e6) + 1000 * window_ms

        attempts = _Attempts(estimate_deadline)
        try:
            for _ in range(1 + _MAX_DEADLINE_RENEWAL_COUNT):
                try:
                    response = send_attempts(attempts)
                except TidemarkError as error:
                    self._record_timestamp(_parse_latest_ts(error))
                else:
                    attempts.sent_deadline_ts = 0
                    return response
            raise _create_refusal("the write did not commit within timeout_ms; retry, or raise it")
        except TidemarkError as error:
            # A transient refusal says nothing about an earlier attempt.
            if attempts.unknown_outcome is None or not (error.is_outcome_unknown or error.retryable):
                raise
            deadline_ts = attempts.unknown_through_ts
            raise dataclasses.replace(attempts.unknown_outcome, commit_deadline_ts=deadline_ts) from error
        finally:
            # Any other exception, such as KeyboardInterrupt, leaves the outcome of its attempt unknown too.
            if deadline_ts := max(attempts.unknown_through_ts, attempts.sent_deadline_ts):
                with self._locks.get_lock():
                    for key in keys:
                        self._pending_deadlines[key] = max(deadline_ts, self._pending_deadlines.get(key, 0))

    def _wait_for_pending_deadlines(
        self, keys: Iterable[_Key], read_timestamp: Callable[[], int], timeout_ms: int
    ) -> None:
        if not self._pending_deadlines:
            return
        deadline_ts = max((self._pending_deadlines.get(key, 0) for key in keys), default=0)
        end_time = time.monotonic() + timeout_ms / 1000 + _WAIT_MARGIN_SECONDS
        while deadline_ts and read_timestamp() < deadline_ts:
            if time.monotonic() >= end_time:
                raise _create_refusal(
                    f"an earlier write or change of the same target can still commit until timestamp {deadline_ts};"
                    " retry later"
                )
            time.sleep(_POLL_INTERVAL_SECONDS)

    def _read_write_timestamp(self, path: str, timeout_ms: int) -> int:
        """An empty write with deadline 0 commits nothing, and needs no other access than the write itself."""
        try:
            return self._read_timestamp("POST", path, {"commit_deadline_ts": 0, "timeout_ms": timeout_ms}, timeout_ms)
        except TidemarkError as error:
            if error.is_outcome_unknown and error.retryable:
                message = f"the write was not sent, because reading the cluster's timestamp failed with {error}"
                raise _create_refusal(message) from error
            raise

    def _read_timestamp(self, method: str, path: str, body: Body | None, timeout_ms: int) -> int:
        """Returns a timestamp that the cluster has reached, from the refusal of a request with deadline 0."""
        try:
            response = self._transport.execute_call(
                method, path, body, timeout_ms=timeout_ms, required_field="commit_ts"
            )
            ts = response["commit_ts"]
        except TidemarkError as error:
            ts = _parse_latest_ts(error)
        return self._record_timestamp(ts)

    def _record_timestamp(self, ts: int) -> int:
        """Returns `ts`, which the cluster must have reached."""
        with self._locks.get_lock():
            self._sample = (ts, time.monotonic())
            self._pending_deadlines = {key: value for key, value in self._pending_deadlines.items() if value > ts}
        return ts


def _iterate_keys(path: str, body: Mapping[str, Any]) -> Iterator[tuple[str, str]]:
    for operation in itertools.chain(body["upserts"], body["deletes"], body["patches"]):
        yield path, str(operation.get("id") if isinstance(operation, Mapping) else operation)


def _parse_latest_ts(error: TidemarkError) -> int:
    """Raises `error` unless it is a `commit_deadline_passed`."""
    match = _LATEST_TIMESTAMP.search(error.message) if error.code == "commit_deadline_passed" else None
    if match is None:
        raise error
    return int(match[1])


def _create_refusal(message: str) -> TidemarkError:
    return TidemarkError(0, "unavailable", message, retryable=True)
