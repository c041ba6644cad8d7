"""One HTTP exchange with a deadline."""

import http.client
import io
import socket
import time
from typing import Any, cast

_INTERIM_STATUS_PREFIX = b"HTTP/1.1 1"


class _FinalResponse(http.client.HTTPResponse):
    """Skips every interim response, such as a proxy's 102 or 103. The base class skips only 100."""

    def begin(self) -> None:
        super().begin()
        while http.client.PROCESSING <= self.status < http.client.OK:
            self.headers = cast(http.client.HTTPMessage, None)  # Makes the base class read another head.
            super().begin()


class Exchange(io.RawIOBase):
    """Sends a request and reads its response by one deadline. A socket timeout alone bounds only each system call."""

    def __init__(self, connection: http.client.HTTPConnection, timeout_seconds: float) -> None:
        self._connection = connection
        self._socket: socket.socket = connection.sock
        self._deadline = time.monotonic() + timeout_seconds
        self._unread_bytes = b""
        self.is_body_withheld = False
        """Whether the request has a body and none of it was sent, so that the broker cannot have executed it."""

    def send_request(
        self, method: str, path: str, body: bytes | None, headers: dict[str, str], *, expects_continue: bool
    ) -> http.client.HTTPResponse:
        """With `expects_continue`, the body is sent only if the broker asks for it."""
        self.is_body_withheld = bool(body)
        # It formats and parses the messages, and uses this object as its socket.
        protocol = http.client.HTTPConnection(self._connection.host, self._connection.port)
        protocol.default_port = self._connection.default_port
        protocol.response_class = _FinalResponse
        protocol.sock = cast(socket.socket, self)
        if body:
            headers = {**headers, "Content-Length": str(len(body))}
            if expects_continue:
                headers["Expect"] = "100-continue"
        protocol.request(method, path, None, headers)
        if body and (not expects_continue or self._wait_for_continue()):
            self.is_body_withheld = False
            self.sendall(body)
        return protocol.getresponse()

    def sendall(self, content: bytes) -> None:
        remaining = memoryview(content)
        while remaining:
            self._update_timeout()
            remaining = remaining[self._socket.send(remaining) :]

    def makefile(self, _mode: str) -> io.BufferedReader:
        return io.BufferedReader(self)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        if byte_count := min(len(buffer), len(self._unread_bytes)):
            buffer[:byte_count] = self._unread_bytes[:byte_count]
            self._unread_bytes = self._unread_bytes[byte_count:]
            return byte_count
        self._update_timeout()
        return self._socket.recv_into(buffer)

    def close(self) -> None:
        """Does nothing: `http.client` calls it before it reads a last response, and the pool owns the socket."""

    def _wait_for_continue(self) -> bool:
        while missing_count := len(_INTERIM_STATUS_PREFIX) - len(self._unread_bytes):
            self._update_timeout()
            received = self._socket.recv(missing_count)
            if not received:
                raise http.client.RemoteDisconnected("the broker closed the connection")
            self._unread_bytes += received
        return self._unread_bytes == _INTERIM_STATUS_PREFIX

    def _update_timeout(self) -> None:
        remaining_seconds = self._deadline - time.monotonic()
        if remaining_seconds <= 0:
            raise TimeoutError("timed out")
        self._socket.settimeout(remaining_seconds)
