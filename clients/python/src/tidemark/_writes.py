"""Commit deadlines, and the order of writes after an unknown outcome."""

import itertools
import re
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any

from tidemark._transport import Body, Transport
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


class WriteSender:
    """Sends writes so that one with an unknown outcome, which a paused broker may still hold, cannot undo a later one.

    Every write has a `commit_deadline_ts`, and a later write of one of its ids waits until the cluster has passed that
    timestamp. An error in the estimate of the cluster's timestamp changes only the length of that wait. A drop or a
    replacement counts as a write of all ids of its collections.
    """

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._sample = (0, time.monotonic() - _MAX_SAMPLE_AGE_SECONDS)
        """The last timestamp received, and the monotonic time of its arrival."""
        self._pending_deadlines: dict[tuple[str, str], int] = {}
        """By path and id, the deadlines of the writes with an unknown outcome, until the cluster has passed them."""
        self._lock = threading.Lock()

    def commit_write(self, collection_path: str, body: Mapping[str, Any], commit_deadline_ts: int | None) -> int:
        """Returns `commit_ts`. The caller orders later writes itself if it sets `commit_deadline_ts`."""
        path, timeout_ms = collection_path + "/write", body["timeout_ms"]
        keys = itertools.chain([(collection_path, _ALL_IDS)], _iterate_keys(collection_path, body))
        self._wait_for_pending_deadlines(keys, path, timeout_ms)
        if commit_deadline_ts is not None:
            return self._send_write(path, {**body, "commit_deadline_ts": commit_deadline_ts}, timeout_ms)

        def send_write(renew_deadline: Callable[[], int]) -> int:
            return self._send_write(path, lambda: {**body, "commit_deadline_ts": renew_deadline()}, timeout_ms)

        self._refresh_sample(path, timeout_ms)
        window_ms = max(timeout_ms, _MIN_COMMIT_WINDOW_MS)
        return self._commit_with_estimated_deadline(send_write, window_ms, _iterate_keys(collection_path, body))

    def commit_collection_change(
        self, method: str, path: str, body: Body | None, collection_paths: Sequence[str], timestamp_field: str
    ) -> int:
        """Sends a drop or a replacement of the collections at `collection_paths`, and returns its timestamp."""
        timestamp_path = collection_paths[0] + _TIMESTAMP_SUFFIX
        with self._lock:
            pending_keys = [key for key in self._pending_deadlines if key[0] in collection_paths]
        self._wait_for_pending_deadlines(pending_keys, timestamp_path, _COLLECTION_TIMEOUT_MS)

        def send_change(renew_deadline: Callable[[], int]) -> int:
            ts = self._transport.execute_call(
                method,
                lambda: f"{path}?commit_deadline_ts={renew_deadline()}",
                body,
                is_repeatable=False,
                required_field=timestamp_field,
            )
            return self._record_timestamp(ts)

        self._refresh_sample(timestamp_path, _COLLECTION_WINDOW_MS)
        keys = [(collection_path, _ALL_IDS) for collection_path in collection_paths]
        return self._commit_with_estimated_deadline(send_change, _COLLECTION_WINDOW_MS, keys)

    def wait_for_collection_changes(self, collection_path: str) -> None:
        """Returns once no unanswered drop or replacement of this client can still affect the collection."""
        keys = [(collection_path, _ALL_IDS)]
        self._wait_for_pending_deadlines(keys, collection_path + _TIMESTAMP_SUFFIX, _COLLECTION_TIMEOUT_MS)

    def _refresh_sample(self, path: str, timeout_ms: int) -> None:
        if time.monotonic() - self._sample[1] >= _MAX_SAMPLE_AGE_SECONDS:
            self._read_timestamp(path, timeout_ms)

    def _commit_with_estimated_deadline(
        self, send_request: Callable[[Callable[[], int]], int], window_ms: int, keys: Iterable[tuple[str, str]]
    ) -> int:
        """`send_request` calls its argument for the `commit_deadline_ts` of each attempt."""
        sent_deadline_ts = 0

        def renew_deadline() -> int:
            nonlocal sent_deadline_ts
            sample_ts, sample_time = self._sample
            sent_deadline_ts = sample_ts + int((time.monotonic() - sample_time) * 1e6) + 1000 * window_ms
            return sent_deadline_ts

        for _ in range(1 + _MAX_DEADLINE_RENEWAL_COUNT):
            try:
                return send_request(renew_deadline)
            except TidemarkError as error:
                if not error.is_outcome_unknown:
                    self._record_timestamp(_parse_latest_ts(error))
                    continue
                deadline_ts = error.commit_deadline_ts or sent_deadline_ts
                with self._lock:
                    for key in keys:
                        self._pending_deadlines[key] = max(deadline_ts, self._pending_deadlines.get(key, 0))
                raise TidemarkError(error.status, error.code, error.message, error.retryable, deadline_ts) from error
        raise _create_refusal("the write did not commit within timeout_ms; retry, or raise it")

    def _wait_for_pending_deadlines(self, keys: Iterable[tuple[str, str]], path: str, timeout_ms: int) -> None:
        if not self._pending_deadlines:
            return
        deadline_ts = max((self._pending_deadlines.get(key, 0) for key in keys), default=0)
        end_time = time.monotonic() + timeout_ms / 1000 + _WAIT_MARGIN_SECONDS
        while deadline_ts and self._read_timestamp(path, timeout_ms) < deadline_ts:
            if time.monotonic() >= end_time:
                raise _create_refusal(
                    f"an earlier write, drop or replacement can still commit until timestamp {deadline_ts}; retry later"
                )
            time.sleep(_POLL_INTERVAL_SECONDS)

    def _read_timestamp(self, path: str, timeout_ms: int) -> int:
        """Returns a timestamp that the cluster has reached, from the refusal of an empty write with deadline 0."""
        body = {"commit_deadline_ts": 0, "timeout_ms": timeout_ms}
        try:
            return self._send_write(path, body, timeout_ms, is_repeatable=True)
        except TidemarkError as error:
            if error.is_outcome_unknown and error.retryable:
                message = f"the write was not sent, because reading the cluster's timestamp failed with {error}"
                raise _create_refusal(message) from error
            return self._record_timestamp(_parse_latest_ts(error))

    def _send_write(self, path: str, body: Body, timeout_ms: int, *, is_repeatable: bool = False) -> int:
        commit_ts: int = self._transport.execute_call(
            "POST", path, body, timeout_ms=timeout_ms, is_repeatable=is_repeatable, required_field="commit_ts"
        )
        return self._record_timestamp(commit_ts)

    def _record_timestamp(self, ts: int) -> int:
        """Returns `ts`, which the cluster must have reached."""
        with self._lock:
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
