#!/usr/bin/env python3
"""Scans and keyword facets must work without the vector lane, while batched hybrid searches wait for it.

--control sends the same searches without a batch.
"""

import contextlib
import http.client
import json
import os
import signal
import sys
import time
import urllib.parse

import scenario
from cluster import LocalCluster

PATH = "/v1/collections/tickets"
REQUEST_COUNT = 130


def run_scenario() -> str | None:
    os.environ["TIDEMARK_JAVA_OPTS"] = "-Xmx1g"
    groups = [f"group-{index:030d}" for index in range(10_000)]
    body = json.dumps({"query": "refund", "filter": {"field": "group", "in": groups}, "timeout_ms": 30_000})
    path, content_type = f"{PATH}/search", "application/json"
    if "--control" not in sys.argv:
        body = json.dumps({"path": path}) + "\n" + body + "\n"
        path, content_type = "/v1/batch", "application/x-ndjson"
    with LocalCluster("--replicas", "1", "--partitions", "1") as cluster, contextlib.ExitStack() as connections:
        cluster.send_checked_request("PUT", PATH, {})
        document = {"id": "a", "text": "refund", "attributes": {"group": groups[0]}}
        cluster.send_checked_request("POST", f"{PATH}/write", {"upserts": [document]})
        cluster.signal_node(next(node for node in cluster.nodes if "vector-reader" in node["roles"]), signal.SIGKILL)
        for _ in range(REQUEST_COUNT):
            connection = http.client.HTTPConnection(urllib.parse.urlsplit(cluster.brokers[0]).netloc, timeout=30)
            connections.callback(connection.close)
            connection.request("POST", path, body, {"Content-Type": content_type})
            time.sleep(0.1)
        facet_search = {"query": "refund", "mode": "keyword", "facets": ["group"]}
        replies = [
            cluster.send_request("POST", f"{PATH}/search", facet_search),
            cluster.send_request("POST", f"{PATH}/scan", {}),
        ]
        cluster.kill_all()
    for status, response in replies:
        if status == 429:
            return f"expected memory for the keyword lane; got {response}"
        assert status == 200, response
    return None


scenario.exit_with_result(run_scenario)
