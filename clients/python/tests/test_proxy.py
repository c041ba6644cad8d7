"""Calls through a proxy that sends interim responses, and repeats the requests that HTTP calls idempotent."""

import json
import threading
import unittest
import unittest.mock
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from tidemark import Client, TidemarkError


class ProxyHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "{}")
        if request.get("commit_deadline_ts") == 0:
            self.send_refusal(410, "commit_deadline_passed")
        else:
            self.server.commit_count += 1
            self.send_body(200, dict.fromkeys(["commit_ts", "dropped_ts"], self.server.commit_count))

    def do_DELETE(self):
        self.send_refusal(404, "collection_not_found")

    def do_GET(self):
        self.send_response_only(503)
        self.send_header("Retry-After", "3600")
        self.send_header("Content-Length", "0")
        self.end_headers()

    def send_refusal(self, status, code):
        self.send_body(status, {"error": {"code": code, "message": "latest timestamp 1", "retryable": False}})

    def send_body(self, status, body):
        for interim_status in self.server.interim_statuses:
            self.send_response_only(interim_status)
            self.end_headers()
        content = json.dumps(body).encode()
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)


class ProxyTest(unittest.TestCase):
    def setUp(self):
        self.server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler))
        self.server.commit_count, self.server.interim_statuses = 0, []
        threading.Thread(target=self.server.serve_forever, args=(0.01,)).start()
        self.addCleanup(self.server.shutdown)
        self.client = self.enterContext(Client(f"http://127.0.0.1:{self.server.server_port}", max_attempt_count=1))

    def test_skips_interim_responses(self):
        self.server.interim_statuses = [102, 100, 103, 103]
        self.assertEqual([self.client.write("c"), self.client.write("c")], [1, 2])

    def test_ignores_retry_after_of_proxy(self):
        client = self.enterContext(Client(f"http://127.0.0.1:{self.server.server_port}", max_attempt_count=2))
        with unittest.mock.patch("time.sleep") as sleep, self.assertRaises(TidemarkError):
            client.get_collection("c")
        self.assertLess(sleep.call_args.args[0], 3)

    def test_drop_is_not_repeated(self):
        self.client.delete_collection("c")
        self.assertEqual(self.server.commit_count, 1)
