"""Sends HTTP requests, and records each with its response and its monotonic start and end times."""

import http.client
import json
import random
import sys
import threading
import time
from urllib.parse import urlsplit


def intern_texts(fields):
    return {name: sys.intern(value) if isinstance(value, str) else value for name, value in fields.items()}


def parse_json(content):
    """Shares the large texts between responses."""
    return json.loads(content, object_hook=intern_texts if len(content) > 200_000 else None)


class Recorder:
    def __init__(self, cluster):
        self.cluster, self.urls = cluster, cluster.urls
        self.events = []
        self.stopping = threading.Event()
        self.connections = threading.local()

    def add_event(self, kind, **fields):
        event = {"kind": kind, "start": time.monotonic(), **fields}
        self.events.append(event)
        return event

    def report_violation(self, promise, message):
        print(f"VIOLATION {promise}: {message}", flush=True)
        self.add_event("violation", promise=promise, message=message)

    def open_response(self, method, path, body):
        """Raises ConnectionRefusedError only if nothing was sent."""
        url = random.choice(self.urls)
        if url not in vars(self.connections):
            address, context = urlsplit(url).netloc, self.cluster.tls_context
            vars(self.connections)[url] = (
                http.client.HTTPSConnection(address, timeout=40, context=context)
                if context
                else http.client.HTTPConnection(address, timeout=40)
            )
        connection = vars(self.connections)[url]
        self.connections.current = connection
        self.connections.url = url
        connection.request(method, path, body, self.cluster.headers)
        return connection.getresponse()

    def send_request(self, method, path, request=None):
        """Returns the status and the body. The status is 0 without a response, and -1 if nothing was sent."""
        try:
            response = self.open_response(method, path, None if request is None else json.dumps(request).encode())
            return response.status, parse_json(response.read())
        except (OSError, http.client.HTTPException) as failure:
            return self.close_after_failure(failure), {}

    def send_until_success(self, method, path, request=None):
        while (result := self.send_request(method, path, request))[0] in (-1, 0, 429, 503, 504):
            time.sleep(0.3)
        return result

    def close_after_failure(self, failure):
        self.connections.current.close()
        return -1 if isinstance(failure, ConnectionRefusedError) else 0

    def record_request(self, kind, collection, request, **fields):
        path = f"/v1/collections/{collection}"
        event = self.add_event(kind, collection=collection, request=request, **fields)
        if kind == "describe":
            status, response = self.send_request("GET", path)
        elif kind == "changes":
            query = "&".join(f"{name}={value}" for name, value in request.items())
            status, response = self.send_request("GET", f"{path}/changes?{query}")
        else:
            status, response = self.send_request("POST", f"{path}/{kind}", request)
        event.update(status=status, response=response, end=time.monotonic(), url=self.connections.url)
        return event

    def record_batch(self, items):
        """Sends (kind, collection, request) items in one batch."""
        events = [self.add_event(kind, collection=name, request=body, is_batched=True) for kind, name, body in items]
        lines = [line for kind, name, body in items for line in ({"path": f"/v1/collections/{name}/{kind}"}, body)]
        status, error = 0, {}
        try:
            response = self.open_response("POST", "/v1/batch", "".join(json.dumps(x) + "\n" for x in lines).encode())
            if response.status != 200:
                status, error = response.status, json.loads(response.read())
            while (header := response.readline()).endswith(b"\n") and (body := response.readline()).endswith(b"\n"):
                header = json.loads(header)
                if "status" in events[header["index"]]:
                    self.report_violation("batch", f"A batch has two responses for index {header['index']}")
                events[header["index"]].update(status=header["status"], response=parse_json(body), end=time.monotonic())
            response.close()
        except (OSError, http.client.HTTPException) as failure:
            status = self.close_after_failure(failure)
        for event in events:
            event["url"] = self.connections.url
            if "status" not in event:
                event.update(status=status, response=error, end=time.monotonic())
        return events

    def record_until_success(self, kind, collection, request, **fields):
        """Retries for two minutes, but not after a status from 400 to 428."""
        deadline = time.monotonic() + 120
        while True:
            event = self.record_request(kind, collection, request, **fields)
            if 200 <= event["status"] < 429 or time.monotonic() > deadline:
                return event
            time.sleep(0.2)
