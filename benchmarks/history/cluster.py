"""A local cluster whose nodes can be killed, paused and restarted."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

INITIAL_PARTITION_COUNT = 4
SETTINGS = [
    "readers_per_merger=1",
    "flush_interval=2s",
    "snapshot_retention=60s",
    "log_retention=3m",
    "scrub_interval=5s",
    "index_memory_mib=64",
]


def wait_until(condition, timeout_s, description):
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"No {description} within {timeout_s} s")
        time.sleep(0.05)


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


class Cluster:
    def __init__(self, launcher, directory, is_dev=False):
        self.directory = directory
        self.object_store = directory / "objects"
        arguments = [*(["dev"] if is_dev else ["cluster", "up"]), "--data-directory", directory, "--port", "0"]
        arguments += ["--partitions", str(INITIAL_PARTITION_COUNT)]
        arguments += [argument for setting in SETTINGS for argument in ("--set", setting)]
        with (directory.parent / f"{directory.name}.log").open("a") as log:
            self.supervisor = subprocess.Popen([launcher, *arguments], stdout=log, stderr=log)
        self.nodes = {}
        self.urls = []

    def wait_for_start(self):
        description_file = self.directory / "cluster.json"
        wait_until(lambda: description_file.exists() or self.supervisor.poll() is not None, 300, "cluster.json")
        description = json.loads(description_file.read_text())
        self.urls = description["brokers"]
        self.nodes = {node["name"]: node for node in description["nodes"]}

    def send_signal(self, name, signal_number):
        os.kill(self.nodes[name]["pid"], signal_number)

    def stop_node(self, name, signal_number=signal.SIGKILL):
        self.send_signal(name, signal_number)
        wait_until(lambda: not is_running(self.nodes[name]["pid"]), 60, f"exit of {name}")
        # The process is a zombie before its last thread has released the ports and the directory's lock.
        time.sleep(0.3)

    def delete_disk(self, name):
        shutil.rmtree(self.nodes[name]["data_directory"])

    def start_node(self, name):
        node = self.nodes[name]
        with (self.directory.parent / f"{name}.restarted.log").open("a") as log:
            node["process"] = subprocess.Popen(node["command"], stdout=log, stderr=log)
        node["pid"] = node["process"].pid

    def get_exit_status(self, name):
        """Returns None for a node that `cluster up` started."""
        return self.nodes[name]["process"].poll() if "process" in self.nodes[name] else None

    def list_exited_nodes(self):
        return [name for name, node in self.nodes.items() if not is_running(node["pid"])]

    def read_text(self, url):
        with urllib.request.urlopen(url, timeout=5) as response:
            return response.read().decode()

    def get_status(self):
        return json.loads(self.read_text(self.urls[0] + "/v1/status"))

    def is_healthy(self):
        try:
            for url in self.urls:
                self.read_text(url + "/readyz")
            status = self.get_status()
        except OSError:
            return False
        return (
            all(group["state"] == "healthy" for group in status["raft_groups"])
            and all(node["alive"] and not node.get("loading_partition_count") for node in status["nodes"])
            and not status["under_replicated_partition_count"]
            and not status["damaged_objects"]
        )

    def kill_all_processes(self):
        for name in self.nodes.keys() - set(self.list_exited_nodes()):
            with contextlib.suppress(ProcessLookupError):
                self.send_signal(name, signal.SIGKILL)
        self.supervisor.terminate()
        self.supervisor.wait()
