#!/usr/bin/env python3
"""Writes the archive that UpgradeTest opens: a data directory, and the responses of the release that wrote it.

Usage: create-fixture.py RELEASE_DIRECTORY/bin/tidemark OUTPUT.zip
"""

import json
import pathlib
import random
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
import zipfile

NODE_NAMES = ["log-0", "log-1", "log-2", "indexer-0", "keyword-reader-0", "vector-reader-0", "broker-0"]
# Outside the range from which other local clusters pick their ports.
FIRST_RPC_PORT = 9410
WORDS = "refund order late charged twice login password café 請求 invoice crash printer".split()
generator = random.Random(1)
TEXTS = [" ".join(generator.choices(WORDS, k=generator.randint(0, 7))) for _ in range(40)]


def send_request(url, method, path, body=None):
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url + path, data, {"Content-Type": "application/json"}, method=method)
    try:
        with urllib.request.urlopen(request, timeout=60) as response:
            return response.status, json.loads(response.read() or "{}")
    except urllib.error.HTTPError as error:
        return error.code, json.load(error)


def write_batch(url, collection, id_count, operation_count):
    ids = [f"t-{number}" for number in generator.sample(range(id_count), operation_count)]
    delete_count = operation_count // 6
    upserts = [
        {
            "id": document_id,
            "text": generator.choice(TEXTS),
            "attributes": {"priority": generator.randrange(4), "tags": generator.sample(WORDS[:3], 1), "open": True},
        }
        for document_id in ids[delete_count:]
    ]
    body = {"upserts": upserts, "deletes": ids[:delete_count], "timeout_ms": 30000}
    status, response = send_request(url, "POST", f"/v1/collections/{collection}/write", body)
    assert status == 200, response
    return response["commit_ts"]


def write_history(url):
    """Leaves merged, flushed and history segments, runs with a checkpoint, and unflushed log records."""
    for collection, partition_count in [("tickets", 2), ("tenant", 1), ("dropped", 2)]:
        send_request(url, "PUT", f"/v1/collections/{collection}", {"partitions": partition_count})
    write_batch(url, "dropped", 20, 20)
    timestamps = [write_batch(url, "tenant", 40, 30)]
    send_request(url, "DELETE", "/v1/collections/dropped")
    timestamps += [write_batch(url, "tenant", 40, 40) for _ in range(40)][::20]
    for id_count, operation_count in [(4000, 4000), (4200, 100), (4200, 100)]:
        time.sleep(5)
        timestamps.append(write_batch(url, "tickets", id_count, operation_count))
    time.sleep(5)
    send_request(url, "POST", "/v1/admin/indexing", {"paused": True})
    time.sleep(2)
    for operation_count in [2200, 50]:
        timestamps.append(write_batch(url, "tickets", 4400, operation_count))
    timestamps.append(write_batch(url, "tenant", 50, 12))
    time.sleep(2)
    return timestamps


def list_requests(timestamps):
    yield "GET", "/v1/collections/dropped", None
    yield "GET", f"/v1/collections/tenant/changes?after_ts={timestamps[2]}&limit=3", None
    for collection, id_count in [("tickets", 4400), ("tenant", 50)]:
        path = f"/v1/collections/{collection}"
        yield "GET", path, None
        for snapshot_ts in timestamps:
            common = {"snapshot_ts": snapshot_ts, "timeout_ms": 30000}
            is_whole = snapshot_ts in (timestamps[4], timestamps[-1])
            ids = [f"t-{number}" for number in range(id_count if is_whole else 50)]
            for start in range(0, len(ids), 1000):
                yield "POST", path + "/get", {"ids": ids[start : start + 1000], **common}
            for mode in ["keyword", "vector", "hybrid"]:
                search = {"query": "refund café 請求", "mode": mode, "exact": True, "limit": 5, **common}
                yield "POST", path + "/search", search
                yield "POST", path + "/search", {"filter": {"field": "priority", "eq": 2}, **search}


def record_exchanges(url, timestamps):
    exchanges = []
    for method, path, body in list_requests(timestamps):
        status, response = send_request(url, method, path, body)
        assert status in (200, 404), response
        for volatile_field in ["next_cursor", "took_ms", "staleness_ms"]:
            response.pop(volatile_field, None)
        exchanges.append({"method": method, "path": path, "body": body, "status": status, "response": response})
    return exchanges


def main(launcher, output_path):
    with tempfile.TemporaryDirectory() as directory_name:
        directory = pathlib.Path(directory_name)
        ports = {name: FIRST_RPC_PORT + index for index, name in enumerate(NODE_NAMES)}
        (directory / "layout.json").write_text(json.dumps({"format_version": 1, "partition_count": 2, "rpc_ports": ports}))
        command = [launcher, "cluster", "up", "--port=0", "--partitions=2", "--replicas=1"]
        command += [f"--data-directory={directory}", "--set=flush_interval=2s"]
        command += ["--set=snapshot_retention=876000h", "--set=log_retention=876000h"]
        cluster = subprocess.Popen(command)
        try:
            deadline = time.monotonic() + 300
            while not (directory / "cluster.json").exists():
                assert cluster.poll() is None and time.monotonic() < deadline, "The cluster did not start"
                time.sleep(0.2)
            url = json.loads((directory / "cluster.json").read_text())["brokers"][0]
            exchanges = record_exchanges(url, write_history(url))
        finally:
            cluster.terminate()
            cluster.wait(60)
        with zipfile.ZipFile(output_path, "w", zipfile.ZIP_DEFLATED, compresslevel=9) as archive:
            archive.writestr("exchanges.json", json.dumps(exchanges))
            for path in sorted(directory.rglob("*")):
                name = path.relative_to(directory).as_posix()
                if not name.startswith(("logs/", "cluster.json", "nodes/indexer-0/indexer/")):
                    archive.write(path, name)


if __name__ == "__main__":
    main(*sys.argv[1:])
