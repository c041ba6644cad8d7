"""Starts a local cluster through bin/tidemark, calls its HTTP API and injects process faults."""

import http.client
import json
import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import urllib.parse
from collections.abc import Callable
from pathlib import Path

from reference import Json

NO_RESPONSE = 0
STARTUP_TIMEOUT_S = 600


def wait_until(condition: Callable[[], object], timeout_s: float, description: str) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_s} s for {description}")
        time.sleep(0.1)


def is_running(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


class LocalCluster:
    """Context manager around `bin/tidemark cluster up` in the current directory's checkout."""

    def __init__(self, *options: str) -> None:
        self.root_directory = Path(tempfile.mkdtemp(prefix="tidemark-conformance-"))
        self.brokers: list[str] = []
        self.nodes: list[Json] = []
        self._options = options
        self._log_file = (self.root_directory / "output.log").open("ab")
        self._thread_state = threading.local()

    def __enter__(self) -> "LocalCluster":
        try:
            self.start()
        except BaseException:
            self.kill_all()
            raise
        return self

    def __exit__(self, exception_type: object, *_: object) -> None:
        self.kill_all()
        if exception_type is None:
            shutil.rmtree(self.root_directory)
        else:
            print(f"cluster files kept in {self.root_directory}")

    def start(self) -> None:
        data_directory = self.root_directory / "data"
        descriptor_path = data_directory / "cluster.json"
        descriptor_path.unlink(missing_ok=True)
        self._launcher: subprocess.Popen[bytes] | None = None
        command = ["bin/tidemark", "cluster", "up", "--data-directory", str(data_directory), "--port", "0"]
        launcher = self._launcher = self._spawn([*command, *self._options])
        wait_until(lambda: descriptor_path.exists() or launcher.poll() is not None, STARTUP_TIMEOUT_S, "cluster.json")
        if launcher.poll() is not None:
            raise RuntimeError(f"cluster up exited with {launcher.returncode}; see {self._log_file.name}")
        descriptor = json.loads(descriptor_path.read_text())
        self.brokers, self.nodes = descriptor["brokers"], descriptor["nodes"]

    def kill_all(self) -> None:
        for node in self.nodes:
            self.signal_node(node, signal.SIGKILL)
        if self._launcher:
            self._launcher.terminate()
            self._launcher.wait(timeout=60)
        wait_until(lambda: not any(is_running(node["pid"]) for node in self.nodes), 30, "every node to exit")

    def signal_node(self, node: Json, signal_number: int) -> None:
        if is_running(node["pid"]):
            os.kill(node["pid"], signal_number)

    def send_request(
        self, method: str, path: str, body: Json | bytes | None = None, broker_index: int = 0
    ) -> tuple[int, Json]:
        """Returns (NO_RESPONSE, {}) when the connection fails or times out; never retries."""
        address = urllib.parse.urlsplit(self.brokers[broker_index % len(self.brokers)]).netloc
        connections = self._thread_state.__dict__.setdefault("connections", {})
        connection, last_used_at = connections.pop(address, (None, 0.0))
        if connection is None or time.monotonic() - last_used_at > 2:
            connection = http.client.HTTPConnection(address, timeout=35)
        payload = json.dumps(body).encode() if isinstance(body, dict) else body
        try:
            connection.request(method, path, payload, {"Content-Type": "application/json"})
            response = connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException):
            connection.close()
            return NO_RESPONSE, {}
        connections[address] = (connection, time.monotonic())
        return response.status, json.loads(content or b"{}")

    def send_checked_request(self, method: str, path: str, body: Json | None = None) -> Json:
        status, response = self.send_request(method, path, body)
        if status != 200:
            raise AssertionError(f"{method} {path} returned {status}: {response}")
        return response

    def get_status(self) -> Json:
        return self.send_checked_request("GET", "/v1/status")

    def _spawn(self, command: list[str]) -> "subprocess.Popen[bytes]":
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=self._log_file, stderr=subprocess.STDOUT)
