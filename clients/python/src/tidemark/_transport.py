"""JSON calls with broker rotation, failover and the retries that are safe."""

import itertools
import json
import random
import time
from collections.abc import Callable, Mapping
from typing import Any

from tidemark._endpoint import BrokerEndpoint, Response
from tidemark.errors import NO_RESPONSE, TidemarkError

_RESPONSE_MARGIN_SECONDS = 2.0
_INITIAL_BACKOFF_SECONDS = 0.025
_MAX_BACKOFF_SECONDS = 2.0

Body = Mapping[str, Any] | Callable[[], Mapping[str, Any] | bytes]
"""The fields of a request, or a function that returns them, or their encoding, for each attempt."""


class Transport:
    def __init__(self, brokers: list[BrokerEndpoint], max_attempt_count: int) -> None:
        if not brokers:
            raise ValueError("urls must hold at least one broker URL")
        if max_attempt_count < 1:
            raise ValueError(f"max_attempt_count must be at least 1, but is {max_attempt_count}")
        self._brokers = brokers
        self._max_attempt_count = max_attempt_count
        self._call_numbers = itertools.count(random.randrange(len(brokers)))

    def execute_call(
        self,
        method: str,
        path: str | Callable[[], str],
        body: Body | None = None,
        *,
        required_field: str,
        timeout_ms: int = 30_000,
        is_repeatable: bool = True,
        failure_listener: Callable[[TidemarkError], None] | None = None,
    ) -> Any:
        """Unless `is_repeatable`, the request is sent again only if the previous attempt provably had no effect.

        A response without `required_field` is a proxy's own. `failure_listener` receives each attempt's error.
        """
        timeout_seconds = max(timeout_ms, 0) / 1000 + _RESPONSE_MARGIN_SECONDS
        call_number = next(self._call_numbers)
        for attempt in itertools.count(1):
            content = body() if callable(body) else body
            payload = content if content is None or isinstance(content, bytes) else encode_body(content)
            response = None
            try:
                broker = self._select_broker(call_number + attempt)
                response = broker.exchange_request(method, path() if callable(path) else path, payload, timeout_seconds)
                return _parse_response(broker, response, required_field)
            except TidemarkError as error:
                if failure_listener is not None:
                    failure_listener(error)
                is_safe = is_repeatable or not error.is_outcome_unknown
                is_transient = error.retryable or error.code == "commit_unknown"
                if attempt == self._max_attempt_count or not is_transient or not is_safe:
                    raise
                if error.code == NO_RESPONSE:  # A proxy's Retry-After says nothing about the other brokers.
                    response = None
            backoff_seconds = min(_MAX_BACKOFF_SECONDS, _INITIAL_BACKOFF_SECONDS * 2 ** min(attempt, 16))
            time.sleep(max(backoff_seconds * random.uniform(0.5, 1), response.retry_after_seconds if response else 0))
        raise AssertionError("the loop ends at max_attempt_count")

    def close(self) -> None:
        for broker in self._brokers:
            broker.close()

    def _select_broker(self, rotation: int) -> BrokerEndpoint:
        now = time.monotonic()
        responsive = [broker for broker in self._brokers if broker.excluded_until <= now]
        candidates = [broker for broker in responsive if broker.unavailable_until <= now] or responsive or self._brokers
        return candidates[rotation % len(candidates)]


def encode_body(body: Mapping[str, Any]) -> bytes:
    return json.dumps(body, ensure_ascii=False, allow_nan=False, separators=(",", ":"), default=_convert_value).encode()


def _convert_value(value: Any) -> Any:
    if isinstance(value, Mapping):
        return dict(value)
    if hasattr(value, "tolist"):  # NumPy arrays and scalars, and array.array.
        return value.tolist()
    raise TypeError(f"a request cannot hold a value of type {type(value).__name__}")


def _parse_response(broker: BrokerEndpoint, response: Response, required_field: str) -> Any:
    try:
        body = json.loads(response.body)
        if response.status == 200 and isinstance(body, dict) and required_field in body:
            return body
        error = body["error"]
        raise TidemarkError(
            response.status, error["code"], error["message"], error["retryable"], error.get("commit_deadline_ts")
        )
    except (ValueError, KeyError, TypeError) as cause:
        broker.exclude_broker()
        message = f"{broker.url} returned status {response.status} without a valid Tidemark response body"
        raise TidemarkError(response.status, NO_RESPONSE, message, retryable=True) from cause
