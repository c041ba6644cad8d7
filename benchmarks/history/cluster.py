"""A cluster of `bin/tidemark node` processes, with TLS, S3, a file system for each node, and nft rules."""

import contextlib
import http.client
import json
import os
import ssl
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
from dataclasses import dataclass
from pathlib import Path

from machine import Disk, allocate_port, has_namespaces, wait_until

LAUNCHER = str(Path(__file__).resolve().parents[2] / "bin/tidemark")


@dataclass(eq=False)
class Node:
    name: str
    roles: list
    group_id: int
    rpc_port: int
    http_port: int
    disk: Disk
    process: subprocess.Popen | None = None

    @property
    def address(self):
        return f"127.0.0.1:{self.rpc_port}"

    @property
    def data_directory(self):
        return self.disk.path / "data"

    @property
    def has_raft(self):
        return bool({"log", "controller"} & set(self.roles))

    def is_running(self):
        process = self.process
        return process is not None and process.poll() is None


def create_topology(reader_count, broker_count, indexer_count):
    counts = {
        "controller,log": 3,
        "indexer": indexer_count,
        "keyword-reader": reader_count,
        "vector-reader": reader_count,
        "broker": broker_count,
    }
    return {
        f"{roles.split(',')[-1].split('-')[0]}-{index}": roles
        for roles, count in counts.items()
        for index in range(count)
    }


COMBINED_TOPOLOGY = {
    "node-0": "controller,log,broker,keyword-reader",
    "node-1": "controller,log,indexer,vector-reader",
    "node-2": "controller,log,indexer,broker,keyword-reader",
    "node-3": "broker,vector-reader",
}
SERVER_TOPOLOGY = {"vector": "vector-reader,indexer", "server": "keyword-reader,broker"}
# A node whose name starts with "spare" is in no Raft group at first.
MEMBER_TOPOLOGIES = {
    "three": dict.fromkeys(("log-0", "log-1", "log-2", "spare"), "controller,log"),
    "three-two-spares": dict.fromkeys(("log-0", "log-1", "log-2", "spare-0", "spare-1"), "controller,log"),
    "sole-two-spares": dict.fromkeys(("log-0", "spare-0", "spare-1"), "controller,log"),
    "five": dict.fromkeys(("log-0", "log-1", "log-2", "log-3", "log-4", "spare"), "controller,log"),
    "sole": {"log-0": "controller,log", "spare": "controller,log"},
    "split": dict.fromkeys(("control-0", "control-1", "control-2", "spare-control"), "controller")
    | dict.fromkeys(("log-0", "log-1", "log-2", "spare-log"), "log"),
}
DEV_TOPOLOGY = {"dev": "controller,log,indexer,broker,keyword-reader,vector-reader"}


class Cluster:
    def __init__(self, directory, roles_by_name, settings, partition_count, has_s3=True, has_tls=True):
        self.directory, self.settings, self.partition_count = directory, settings, partition_count
        self.has_s3, self.has_tls = has_s3, has_tls
        self.services, self.rules_by_name, self.rules_lock = [], {}, threading.Lock()
        (directory / "logs").mkdir(parents=True)
        self.nodes = [
            Node(
                name,
                roles.split(","),
                61000 + index,
                allocate_port(),
                allocate_port(),
                Disk(directory / "nodes" / name),
            )
            for index, (name, roles) in enumerate(roles_by_name.items())
        ]
        self.controller_addresses = [
            node.address for node in self.get_nodes("controller") if not node.name.startswith("spare")
        ]
        self.is_dev = roles_by_name is DEV_TOPOLOGY
        self.store_disk = None if has_s3 or self.is_dev else Disk(directory / "store")
        self.store_directory = (
            directory / "minio" / "tidemark"
            if has_s3
            else (self.nodes[0].data_directory if self.is_dev else self.store_disk.path) / "objects"
        )
        self.object_store = "s3://tidemark/history" if has_s3 else str(self.store_directory)
        self.urls = [f"http{'s' * has_tls}://127.0.0.1:{node.http_port}" for node in self.get_nodes("broker")]
        self.headers, self.tls_context, self.has_fake_clocks = {}, None, False
        self.store_port = allocate_port()

    def start(self):
        os.environ.setdefault("TIDEMARK_JAVA_OPTS", "-Xmx512m")
        if has_namespaces():
            self.set_rules("", [])
        if self.has_s3:
            self.start_store()
        if self.has_tls:
            credentials = self.directory / "credentials"
            subprocess.run(
                [LAUNCHER, "credentials", "create", "--directory", credentials], check=True, capture_output=True
            )
            os.environ.update(
                TIDEMARK_CA_FILE=str(credentials / "ca.pem"), TIDEMARK_API_KEY_FILE=str(credentials / "admin.key")
            )
            self.headers = {"Authorization": f"Bearer {(credentials / 'admin.key').read_text().strip()}"}
            self.tls_context = ssl.create_default_context(cafile=credentials / "ca.pem")
        spares = [node for node in self.nodes if node.name.startswith("spare")]
        for node in self.nodes:
            if node not in spares:
                self.start_node(node)
        if spares:
            wait_until(lambda: len((self.get_status() or {}).get("raft_groups", [])) > 1, 240, "log shards")
        for node in spares:
            self.start_node(node)
        if problem := self.wait_until_healthy(240):
            raise RuntimeError(f"The cluster did not start: {problem}")

    def start_store(self):
        minio_port = allocate_port()
        self.store_directory.mkdir(parents=True)
        os.environ.update(
            AWS_EC2_METADATA_DISABLED="true",
            AWS_ACCESS_KEY_ID="history",
            AWS_SECRET_ACCESS_KEY="history-secret",
            AWS_ENDPOINT_URL=f"http://127.0.0.1:{self.store_port}",
        )
        log_file = (self.directory / "logs" / "store.txt").open("a")
        environment = os.environ | {
            "MINIO_ROOT_USER": "history",
            "MINIO_ROOT_PASSWORD": "history-secret",
            "MINIO_UPDATE": "off",
            "MINIO_BROWSER": "off",
        }
        self.set_store_faults({})
        for command in (
            [
                os.environ["TIDEMARK_MINIO"],
                "server",
                "--address",
                f"127.0.0.1:{minio_port}",
                "--certs-dir",
                self.directory / "certs",
                self.store_directory.parent,
            ],
            [
                sys.executable,
                Path(__file__).with_name("store_proxy.py"),
                str(self.store_port),
                str(minio_port),
                self.directory / "proxy.json",
            ],
        ):
            self.services.append(subprocess.Popen(command, env=environment, stdout=log_file, stderr=log_file))

        def is_minio_ready():
            with (
                contextlib.suppress(OSError),
                urllib.request.urlopen(f"http://127.0.0.1:{self.store_port}/minio/health/cluster", timeout=3),
            ):
                return True

        wait_until(is_minio_ready, 60, "MinIO")

    def set_store_faults(self, control):
        (self.directory / "proxy.new").write_text(json.dumps({"probability": 0} | control))
        (self.directory / "proxy.new").replace(self.directory / "proxy.json")

    def stop(self):
        for node in self.nodes:
            self.kill_node(node)
        for process in self.services:
            process.kill()
            process.wait()
        for disk in filter(None, [self.store_disk, *(node.disk for node in self.nodes)]):
            disk.unmount_image()

    def get_nodes(self, role):
        return [node for node in self.nodes if role in node.roles]

    def get_node(self, name_or_address):
        return next(node for node in self.nodes if name_or_address in (node.name, node.address))

    def get_log_path(self, node):
        return self.directory / "logs" / f"{node.name}.log"

    def get_clock_path(self, node):
        return self.directory / f"{node.name}.clock"

    def set_clock_offset(self, node, offset_s):
        """Steps the node's wall clock within a second. Needs has_fake_clocks."""
        (temporary_path := self.get_clock_path(node).with_suffix(".new")).write_text(f"{offset_s:+d}\n")
        temporary_path.replace(self.get_clock_path(node))

    def start_node(self, node, duplicate_directory=None):
        command = [
            LAUNCHER,
            "node",
            f"--name={node.name}",
            f"--roles={','.join(node.roles)}",
            "--shared-cores",
            f"--rpc-port={node.rpc_port}",
            f"--port={node.http_port}",
            f"--data-directory={node.data_directory}",
            f"--controllers={','.join(self.controller_addresses)}",
            f"--object-store={self.object_store}",
            f"--partitions={self.partition_count}",
            *([f"--credentials={self.directory / 'credentials' / 'node'}"] if self.has_tls else []),
            *(f"--set={key}={value}" for key, value in self.settings.items()),
        ]
        if self.is_dev:
            command = [
                LAUNCHER,
                "dev",
                *(part for part in command if part.startswith(("--port", "--data-directory", "--partitions", "--set"))),
            ]
        # Without the C2 compiler, a restart takes much less CPU time. Only the readers' vector kernels need it.
        compiler_option = "" if "vector-reader" in node.roles else " -XX:TieredStopAtLevel=1"
        environment = os.environ | {"TIDEMARK_JAVA_OPTS": os.environ["TIDEMARK_JAVA_OPTS"] + compiler_option}
        if self.has_fake_clocks:
            environment |= {
                "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
                "FAKETIME_CACHE_DURATION": "1",
                "FAKETIME_TIMESTAMP_FILE": str(self.get_clock_path(node)),
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            }
            if not self.get_clock_path(node).exists():
                self.set_clock_offset(node, 0)
        if duplicate_directory:
            # A second machine with the node's address: it can call the peers, but receives no call.
            command = [
                f"--data-directory={duplicate_directory}" if part.startswith("--data-directory") else part
                for part in command
            ]
            prefix = [
                "strace",
                "-f",
                "--seccomp-bpf",
                "-qq",
                "-o",
                "/dev/null",
                "-e",
                "trace=bind",
                "-e",
                "inject=bind:retval=0",
            ]
            with self.get_log_path(node).with_suffix(".duplicate").open("ab") as log_file:
                return subprocess.Popen(
                    [*prefix, *command], stdout=log_file, stderr=log_file, env=environment, start_new_session=True
                )
        with self.get_log_path(node).open("ab") as log_file:
            node.process = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                env=environment,
                group=node.group_id if has_namespaces() else None,
            )
        return node.process

    def signal_node(self, node, signal_number):
        if node.is_running():
            node.process.send_signal(signal_number)

    def kill_node(self, node):
        process, node.process = node.process, None
        if process:
            process.kill()
            process.wait()

    def set_rules(self, name, rules):
        """Replaces the nft rules that were set under `name`; an empty list removes them."""
        if not has_namespaces():
            raise RuntimeError("Network faults need enter_namespaces()")
        with self.rules_lock:
            self.rules_by_name[name] = rules
            marks = "\n".join(
                f"ct state new meta skgid {node.group_id} ct mark set {node.group_id}" for node in self.nodes
            )
            filters = "\n".join(rule for group in self.rules_by_name.values() for rule in group)
            script = (
                "table inet history\ndelete table inet history\ntable inet history {\n"
                f"chain marks {{\ntype filter hook output priority 0;\n{marks}\n}}\n"
                f"chain filters {{\ntype filter hook input priority 0;\n{filters}\n}}\n}}\n"
            )
            subprocess.run(["nft", "-f", "-"], input=script.encode(), check=True)

    def send_request(self, method, path, body=None, url=None, timeout_s=35):
        """Returns the status and the JSON body. The status is 0 without a response."""
        request = urllib.request.Request(
            (url or self.urls[0]) + path,
            None if body is None else json.dumps(body).encode(),
            self.headers,
            method=method,
        )
        try:
            try:
                response = urllib.request.urlopen(request, timeout=timeout_s, context=self.tls_context)
            except urllib.error.HTTPError as error:
                response = error
            with response:
                content = response.read()
            return response.status, json.loads(content) if content.startswith(b"{") else {}
        except (OSError, http.client.HTTPException):
            return 0, {}

    def send_checked_request(self, method, path, body=None, url=None):
        status, response = self.send_request(method, path, body, url)
        if status != 200:
            raise RuntimeError(f"{method} {path} returned {status}: {response}")
        return response

    def read_metrics(self):
        request = urllib.request.Request(self.urls[0] + "/metrics", headers=self.headers)
        with urllib.request.urlopen(request, timeout=10, context=self.tls_context) as response:
            return response.read().decode()

    def get_status(self):
        for url in self.urls:
            status, response = self.send_request("GET", "/v1/status", url=url, timeout_s=2)
            if status == 200:
                return response
        return None

    def get_leader(self, group_name):
        groups = (self.get_status() or {}).get("raft_groups", [])
        return next(
            (
                node
                for group in groups
                for node in self.nodes
                if group["name"] == group_name and group.get("leader") == node.address
            ),
            None,
        )

    def find_health_problem(self):
        if (status := self.get_status()) is None:
            return "no broker returns /v1/status"
        alive_names = {node["name"] for node in status["nodes"] if node["alive"]}
        if names := [
            node.name for node in self.nodes if not (self.is_dev or node.name in alive_names) or not node.is_running()
        ]:
            return f"nodes are not alive: {names}"
        if groups := [group for group in status["raft_groups"] if group["state"] != "healthy" and not self.is_dev]:
            return f"Raft groups are not healthy: {groups}"
        for key in ("under_replicated_partition_count", "lagging_partitions", "damaged_objects"):
            if status[key]:
                return f"{key} is {status[key]}"
        for node in status["nodes"]:
            if node.get("loading_partition_count") or (
                node.get("served_partition_count") and node["applied_ts"] < status["latest_ts"] - 3_000_000
            ):
                return f"{node} is behind latest_ts {status['latest_ts']}"
        for url in self.urls:
            if (result := self.send_request("GET", "/readyz", url=url, timeout_s=2))[0] != 200:
                return f"{url}/readyz returned {result}"
        return None

    def wait_until_healthy(self, timeout_s, stable_s=0):
        """Returns None once the cluster has been healthy for `stable_s`, or the last problem after `timeout_s`."""
        deadline, healthy_since = time.monotonic() + timeout_s, time.monotonic()
        while True:
            if problem := self.find_health_problem():
                healthy_since = time.monotonic()
                if healthy_since > deadline:
                    return problem
            elif time.monotonic() - healthy_since >= stable_s:
                return None
            time.sleep(0.5)
