"""The HTTP connections to one broker."""

import http.client
import os
import re
import selectors
import ssl
import time
from collections import deque
from dataclasses import dataclass
from urllib.parse import urlsplit

from tidemark._exchange import Exchange
from tidemark.errors import CONNECTION_FAILED, NO_RESPONSE, TidemarkError

_CONNECT_TIMEOUT_SECONDS = 2.0
_EXCLUSION_SECONDS = 5.0
# Calls avoid a broker for this multiple of the time that it took to refuse one, which bounds the time lost to it.
_UNAVAILABILITY_FACTOR = 10
_LOOPBACK_HOST = re.compile(r"localhost|127(\.\d+){3}|::1")
_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)


@dataclass(frozen=True)
class Response:
    status: int
    retry_after_seconds: int
    body: bytes


class BrokerEndpoint:
    """A thread-safe pool of connections, and whether the broker has recently failed to respond."""

    def __init__(self, url: str, api_key: str | None, ssl_context: ssl.SSLContext | None) -> None:
        parts = urlsplit(url)
        has_suffix = parts.path.strip("/") or parts.query or parts.fragment
        if parts.scheme not in ("http", "https") or not parts.hostname or has_suffix:
            raise ValueError(f"a broker URL must look like http://HOST:PORT, but is {url!r}")
        self.url = url
        self._host = parts.hostname
        self._port = parts.port or (443 if parts.scheme == "https" else 80)
        self._ssl_context = (ssl_context or ssl.create_default_context()) if parts.scheme == "https" else None
        self._headers = {"Content-Type": "application/json"}
        if api_key is not None:
            api_key = api_key.strip()  # A key file ends in a line break.
            if not re.fullmatch("[ -~]+", api_key):
                raise ValueError("api_key must be one line of printable ASCII characters")
            if self._ssl_context is None and not _LOOPBACK_HOST.fullmatch(self._host):
                raise ValueError(f"api_key would be sent unencrypted to {url}; use an https URL")
            self._headers["Authorization"] = f"Bearer {api_key}"
        self._idle_connections: deque[tuple[int, http.client.HTTPConnection]] = deque()
        self.excluded_until = 0.0
        self.unavailable_until = 0.0
        self._stopping_until = 0.0

    def exchange_request(self, method: str, path: str, body: bytes | None, timeout_seconds: float) -> Response:
        """Sends a request once. `timeout_seconds` bounds the send and the whole response together."""
        try:
            connection = self._acquire_connection()
        except OSError as error:
            raise self._record_failure(CONNECTION_FAILED, f"cannot connect to {self.url}: {error}") from error
        is_reusable = False
        start_time = time.monotonic()
        exchange = Exchange(connection, timeout_seconds)
        # A stopping broker answers every request whose body it has asked for, and any other can be repeated.
        is_stopping = time.monotonic() < self._stopping_until
        try:
            with exchange.send_request(method, path, body, self._headers, expects_continue=is_stopping) as reply:
                delay = reply.getheader("Retry-After", "")
                response = Response(reply.status, int(delay) if delay.isdecimal() else 0, reply.read())
                # After a 101, the connection has another protocol.
                is_reusable = reply.status >= 200 and not reply.will_close and not exchange.is_body_withheld
                if reply.getheader("Tidemark-Stopping") is not None:
                    self._stopping_until = time.monotonic() + _EXCLUSION_SECONDS
            self.excluded_until = self._stopping_until
            self._record_status(response.status, time.monotonic() - start_time)
            return response
        except (OSError, http.client.HTTPException) as error:
            if exchange.is_body_withheld:
                message = f"the connection to {self.url} ended before the request's body was sent: {error!r}"
                raise self._record_failure(CONNECTION_FAILED, message) from error
            raise self._record_failure(NO_RESPONSE, f"no response from {self.url}{path}: {error!r}") from error
        finally:
            if is_reusable:
                self._idle_connections.append((os.getpid(), connection))
            else:
                connection.close()

    def exclude_broker(self) -> None:
        self.excluded_until = time.monotonic() + _EXCLUSION_SECONDS

    def close(self) -> None:
        while (connection := self._pop_idle_connection()) is not None:
            connection.close()

    def _record_status(self, status: int, elapsed_seconds: float) -> None:
        """A broker that is cut off from the cluster responds, but only with 503 or 504 at each request's timeout."""
        if status == 200:
            self.unavailable_until = 0.0
        elif status in (503, 504):
            end_time = time.monotonic() + _UNAVAILABILITY_FACTOR * elapsed_seconds
            self.unavailable_until = max(self.unavailable_until, end_time)

    def _record_failure(self, code: str, message: str) -> TidemarkError:
        self.exclude_broker()
        return TidemarkError(0, code, message, retryable=True)

    def _acquire_connection(self) -> http.client.HTTPConnection:
        connection = self._pop_idle_connection()
        if connection is not None:
            return connection
        if self._ssl_context is None:
            connection = http.client.HTTPConnection(self._host, self._port, timeout=_CONNECT_TIMEOUT_SECONDS)
        else:
            connection = http.client.HTTPSConnection(
                self._host, self._port, timeout=_CONNECT_TIMEOUT_SECONDS, context=self._ssl_context
            )
        connection.connect()
        return connection

    def _pop_idle_connection(self) -> http.client.HTTPConnection | None:
        while True:
            try:
                process_id, connection = self._idle_connections.pop()
            except IndexError:
                return None
            # After a fork, two processes on one socket would read each other's responses.
            if process_id == os.getpid() and not _is_closed_by_peer(connection):
                return connection
            connection.close()


def _is_closed_by_peer(connection: http.client.HTTPConnection) -> bool:
    """A write on a connection that the broker has closed would needlessly have an unknown outcome."""
    with _Selector() as selector:
        selector.register(connection.sock, selectors.EVENT_READ)
        return bool(selector.select(0))
