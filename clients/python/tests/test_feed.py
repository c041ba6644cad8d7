"""The positions that the client sends to the change feed."""

import threading
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from tidemark import Client


class FeedHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        self.server.queries.append(self.path.partition("?")[2])
        body = b'{"changes": [], "through_ts": 7, "epoch_id": "a"}'
        self.send_response_only(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


class FeedTest(unittest.TestCase):
    def test_sends_epoch_of_page_with_position_at_its_end(self):
        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), FeedHandler))
        server.queries = []
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.shutdown)

        with Client(f"http://127.0.0.1:{server.server_port}") as client:
            through_ts = client.get_changes("c", 0, 1)["through_ts"]
            client.get_changes("c", through_ts, 1)
            client.get_changes("c", through_ts, 1, epoch_id="stored")

        self.assertEqual(
            server.queries,
            ["after_ts=0&limit=1", "after_ts=7&limit=1&epoch_id=a", "after_ts=7&limit=1&epoch_id=stored"],
        )
