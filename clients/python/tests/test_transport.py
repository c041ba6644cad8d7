"""Retries and read-your-writes against a scripted server."""

import contextlib
import json
import os
import pickle
import signal
import socket
import threading
import time
import unittest
import unittest.mock
import warnings
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from tidemark import Client, TidemarkError

COMMITTED = (200, '{"commit_ts": 7}')
CONNECTION_CLOSED = (0, "")
PROXY_RESPONSE = (200, '{"status": "maintenance"}')
SLOW_RESPONSE = (200, "{}" + " " * 100)


def format_error(status, code):
    return status, json.dumps({"error": {"code": code, "message": "reason", "retryable": True}})


def format_deadline_refusal(latest_ts):
    error = {"code": "commit_deadline_passed", "message": f"latest timestamp {latest_ts}", "retryable": False}
    return 410, json.dumps({"error": error})


def format_page(next_cursor, *ids):
    return 200, json.dumps({"snapshot_ts": 1, "next_cursor": next_cursor, "hits": [{"id": id} for id in ids]})


class ScriptedHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def handle_expect_100(self):
        if self.server.replies[0] == CONNECTION_CLOSED:
            self.server.replies.pop(0)
            self.close_connection = True
            return False
        return super().handle_expect_100()

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "{}")
        self.server.paths.append(self.path)
        if self.server.replies == [PROXY_RESPONSE]:
            status, body = PROXY_RESPONSE
        elif request.get("commit_deadline_ts") == 0 or self.path.endswith("?commit_deadline_ts=0"):
            status, body = format_deadline_refusal(self.server.timestamps.pop(0))
        else:
            self.server.requests.append(request)
            self.server.connections.append(self.connection)
            status, body = self.server.replies.pop(0)
        if status == 503:
            time.sleep(self.server.refusal_delay_seconds)
        self.close_connection = status == 0
        if status != 0:
            self.send_response_only(status)
            self.send_header("Content-Length", str(len(body)))
            if self.server.is_stopping:
                self.send_header("Tidemark-Stopping", "true")
            self.end_headers()
            if (status, body) != SLOW_RESPONSE:
                self.wfile.write(body.encode())
                return
            self.close_connection = True
            with contextlib.suppress(ConnectionError):
                for character in body:
                    self.wfile.write(character.encode())
                    time.sleep(0.1)

    def do_DELETE(self):
        self.do_POST()

    def do_GET(self):
        self.do_POST()

    def do_PUT(self):
        self.do_POST()


class TransportTest(unittest.TestCase):
    def setUp(self):
        self.server, self.url = self.start_server(is_stopping=False)
        self.client = self.enterContext(Client(self.url))

    def start_server(self, *, is_stopping):
        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), ScriptedHandler))
        server.requests, server.replies, server.connections, server.is_stopping = [], [], [], is_stopping
        server.timestamps, server.paths, server.refusal_delay_seconds = [1], [], 0
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.shutdown)
        return server, f"http://127.0.0.1:{server.server_port}"

    def test_avoids_broker_that_announces_its_stop(self):
        stopping_server, stopping_url = self.start_server(is_stopping=True)
        self.server.replies += [COMMITTED] * 6
        stopping_server.replies += [COMMITTED] * 6
        with Client([self.url, stopping_url]) as client:
            for _ in range(6):
                client.write("c", commit_deadline_ts=9)
        self.assertEqual(len(stopping_server.requests), 1)

    def test_repeats_write_whose_body_a_stopping_broker_did_not_request(self):
        self.server.is_stopping = True
        self.server.replies += [COMMITTED, CONNECTION_CLOSED, COMMITTED]
        self.assertEqual([self.client.write("c"), self.client.write("c")], [7, 7])
        self.assertEqual(len(self.server.requests), 2)

    def test_ends_attempt_during_slow_response(self):
        self.server.replies.append(SLOW_RESPONSE)
        with Client(self.url, max_attempt_count=1) as client, self.assertRaisesRegex(TidemarkError, "TimeoutError"):
            client.search("c", "q", timeout_ms=1)

    def test_sends_commit_deadline(self):
        self.server.replies.append(COMMITTED)
        self.client.write("c", commit_deadline_ts=9)
        self.assertEqual(self.server.requests[0]["commit_deadline_ts"], 9)

    def test_derives_deadline_from_cluster_timestamp_and_renews_it_after_a_skip(self):
        self.server.timestamps[:] = [10**12]
        self.server.replies += [format_deadline_refusal(10**13), COMMITTED]
        start_time = time.monotonic()
        self.assertEqual(self.client.write("c", deletes=["a"], timeout_ms=30_000), 7)
        elapsed_micros = (time.monotonic() - start_time) * 1e6
        for request, latest_ts in zip(self.server.requests, [10**12, 10**13], strict=True):
            self.assertTrue(0 <= request["commit_deadline_ts"] - latest_ts - 30_000_000 <= elapsed_micros, request)

    def test_writes_id_of_unanswered_write_only_after_its_deadline(self):
        self.server.replies += [CONNECTION_CLOSED, COMMITTED, COMMITTED, COMMITTED]
        with self.assertRaises(TidemarkError) as caught:
            self.client.write("c", upserts=[{"id": "a", "text": "t"}])
        deadline_ts = self.server.requests[0]["commit_deadline_ts"]
        self.assertEqual(caught.exception.commit_deadline_ts, deadline_ts)
        self.server.timestamps[:] = [deadline_ts - 1, deadline_ts]
        self.client.write("c", deletes=["b"])
        self.client.write("d", deletes=["a"])
        self.assertEqual(len(self.server.timestamps), 2)
        self.client.write("c", deletes=[{"id": "a", "version": 1}])
        self.assertEqual(self.server.timestamps, [])

    def test_reuses_name_of_unanswered_drop_or_replacement_only_after_its_deadline(self):
        for send_unanswered, send_later in [
            (lambda: self.client.delete_collection("c"), lambda: self.client.create_collection("c")),
            (lambda: self.client.replace_collection("c", "d"), lambda: self.client.write("c", deletes=["a"])),
            (lambda: self.client.replace_collection("c", "d"), lambda: self.client.create_collection("d")),
        ]:
            self.server.replies += [CONNECTION_CLOSED, (200, '{"commit_ts": 7, "partitions": 1}')]
            with self.assertRaises(TidemarkError) as caught:
                send_unanswered()
            deadline_ts = caught.exception.commit_deadline_ts
            self.assertIn(f"?commit_deadline_ts={deadline_ts}", self.server.paths[-1])
            self.server.timestamps[:] = [deadline_ts - 1, deadline_ts]
            send_later()
            self.assertEqual(self.server.timestamps, [])

    def test_writes_id_of_interrupted_write_only_after_its_deadline(self):
        self.server.replies += [COMMITTED] * 3
        self.client.write("c")
        with (
            unittest.mock.patch("tidemark._transport._parse_response", side_effect=KeyboardInterrupt),
            self.assertRaises(KeyboardInterrupt),
        ):
            self.client.write("c", deletes=["a"])
        deadline_ts = self.server.requests[-1]["commit_deadline_ts"]
        self.server.timestamps[:] = [deadline_ts - 1, deadline_ts]
        self.client.write("c", deletes=["a"])
        self.assertEqual(self.server.timestamps, [])

    def test_waits_for_unanswered_attempt_of_repeated_call(self):
        for send_repeated, send_later in [
            (lambda: self.client.create_collection("c"), lambda: self.client.delete_collection("c")),
            (lambda: self.client.renew_pin("p"), lambda: self.client.release_pin("p")),
        ]:
            self.server.replies += [
                CONNECTION_CLOSED,
                *[(200, '{"partitions": 1, "pin_id": "p", "dropped_ts": 1}')] * 2,
            ]
            send_repeated()
            deadline_ts = int(self.server.paths[-2].partition("?commit_deadline_ts=")[2])
            self.server.timestamps[:] = [deadline_ts - 1, deadline_ts]
            send_later()
            self.assertEqual(self.server.timestamps, [])

    def test_reports_own_deadline_of_unanswered_write(self):
        self.server.replies.append(CONNECTION_CLOSED)
        with self.assertRaises(TidemarkError) as caught:
            self.client.write("c", commit_deadline_ts=12)
        self.assertEqual(caught.exception.commit_deadline_ts, 12)

    def test_reports_undone_write_once_and_then_reads_without_it(self):
        error = {"code": "snapshot_expired", "message": "min_ts 7", "retryable": False}
        self.server.replies += [COMMITTED, (410, json.dumps({"error": error})), (200, '{"snapshot_ts": 1}')]
        self.client.write("c")
        with self.assertRaisesRegex(TidemarkError, "min_ts 7"):
            self.client.search("c", "q")
        self.client.search("c", "q")
        self.assertNotIn("min_ts", self.server.requests[-1])

    def test_forgets_commit_that_the_cluster_has_not_issued(self):
        for message, is_forgotten in [("min_ts 7 is above", False), ("min_ts 7: the cluster has not issued it", True)]:
            with self.subTest(message=message):
                error = {"code": "min_ts_not_reached", "message": message, "retryable": False}
                self.server.replies += [COMMITTED, (503, json.dumps({"error": error})), (200, '{"snapshot_ts": 1}')]
                self.client.write("c")
                with self.assertRaisesRegex(TidemarkError, "min_ts 7"):
                    self.client.search("c", "q")
                self.client.search("c", "q")
                self.assertEqual("min_ts" not in self.server.requests[-1], is_forgotten)

    def test_later_write_with_lower_timestamp_replaces_undone_write(self):
        self.server.replies += [COMMITTED, (200, '{"commit_ts": 5}'), (200, '{"snapshot_ts": 5}')]
        self.client.write("c")
        self.client.write("c")
        self.client.search("c", "q")
        self.assertEqual(self.server.requests[-1]["min_ts"], 5)

    def test_retries_refused_write(self):
        self.server.replies += [format_error(429, "overloaded"), format_error(503, "unavailable"), COMMITTED]
        self.assertEqual(self.client.write("c", deletes=["a"]), 7)
        self.assertEqual(len(self.server.requests), 3)

    def test_never_resends_write_that_may_have_committed(self):
        replies = [format_error(504, "commit_unknown"), format_error(500, "internal"), (502, "<html>"), (200, '{"c')]
        proxy_replies = [(408, "stream timeout"), format_error(408, "upstream_timeout"), (200, "{}")]
        for reply in [*replies, *proxy_replies, CONNECTION_CLOSED]:
            with self.subTest(reply=reply):
                self.server.requests.clear()
                self.server.replies[:] = [reply, COMMITTED]
                with self.assertRaises(TidemarkError) as caught:
                    self.client.write("c", deletes=[str(reply)])
                self.assertTrue(pickle.loads(pickle.dumps(caught.exception)).is_outcome_unknown)
                self.assertEqual(len(self.server.requests), 1)

    def test_discards_connection_that_the_broker_closed(self):
        self.server.replies += [COMMITTED] * 3
        self.client.write("c")
        self.client.write("c")
        self.assertIs(self.server.connections[0], self.server.connections[1])
        self.server.connections[0].shutdown(socket.SHUT_RDWR)
        self.assertEqual(self.client.write("c"), 7)

    def test_adds_min_ts_only_to_reads_that_choose_their_snapshot(self):
        last_page = format_page(None)
        self.server.replies += [COMMITTED, format_page("x"), CONNECTION_CLOSED, *[last_page] * 4]
        self.client.write("c")
        self.assertEqual(len(list(self.client.iterate_pages("c", "q"))), 2)
        self.client.search("c", "q", snapshot_ts=3)
        self.client.get_documents("c", ["a"], min_ts=3)
        self.client.search("c", "q", min_ts=9)
        self.assertEqual([body.get("min_ts") for body in self.server.requests[1:]], [7, None, None, None, 7, 9])

    def test_iterators_continue_after_an_error(self):
        client = self.enterContext(Client(self.url, max_attempt_count=1))
        for iterator in [client.iterate_pages("c", "q"), client.iterate_hits("c", "q"), client.scan_pages("c")]:
            self.server.replies[:] = [format_page("x", "a"), format_error(503, "unavailable"), format_page(None, "b")]
            next(iterator)
            self.assertRaises(TidemarkError, next, iterator)
            self.assertEqual(len(list(iterator)), 1)
            self.assertEqual([request.get("cursor") for request in self.server.requests[-3:]], [None, "x", "x"])

    def test_no_call_takes_the_json_of_a_proxy_for_success(self):
        client = self.enterContext(Client(self.url, max_attempt_count=1))
        for name, *arguments in [
            *[(name, "c") for name in ["create_collection", "get_collection", "get_usage", "search", "start_purge"]],
            ("get_documents", "c", ["a"]),
            ("get_changes", "c", 5),
            ("create_pin",),
            ("renew_pin", "p"),
            ("release_pin", "q"),
            ("get_purge", 1),
            ("get_status",),
        ]:
            self.server.replies[:] = [PROXY_RESPONSE]
            with self.subTest(name=name):
                with self.assertRaises(TidemarkError) as caught:
                    getattr(client, name)(*arguments)
                self.assertEqual(caught.exception.code, "no_response")

    def test_avoids_broker_that_refuses_slowly(self):
        isolated_server, isolated_url = self.start_server(is_stopping=False)
        isolated_server.refusal_delay_seconds = 1
        isolated_server.replies += [format_error(503, "unavailable")] * 6
        self.server.replies += [COMMITTED] * 6
        with Client([self.url, isolated_url]) as client:
            for _ in range(6):
                client.write("c", commit_deadline_ts=9)
        self.assertEqual(len(isolated_server.requests), 1)

    def test_avoids_broker_whose_proxy_responds(self):
        for reply in [(502, "<html>"), (503, "no healthy upstream"), PROXY_RESPONSE]:
            proxy, proxy_url = self.start_server(is_stopping=False)
            proxy.replies += [reply] * 8
            self.server.replies += [COMMITTED] * 8
            with self.subTest(reply=reply), Client([self.url, proxy_url]) as client:
                for _ in range(8):
                    with contextlib.suppress(TidemarkError):
                        client.write("c", commit_deadline_ts=9)
                self.assertEqual(len(proxy.requests), 1)

    def test_write_that_cannot_be_encoded_delays_no_later_write(self):
        self.server.replies += [COMMITTED] * 4
        self.client.write("c")
        for value in [float("nan"), {1}, "\ud800"]:
            with self.assertRaises((ValueError, TypeError)):
                self.client.write("c", upserts=[{"id": "a", "text": "t", "attributes": {"x": value}}])
            self.server.paths.clear()
            self.client.write("c", deletes=["a"])
            self.assertEqual(len(self.server.paths), 1)

    def test_forked_child_writes_while_a_thread_of_its_parent_holds_a_lock(self):
        is_locked, is_forked = threading.Event(), threading.Event()

        class BlockingDeadlines(dict):
            def items(self):
                if threading.current_thread() is writer:
                    is_locked.set()
                    is_forked.wait()
                return super().items()

        self.client._writes._pending_deadlines = BlockingDeadlines()
        self.server.replies += [COMMITTED] * 2
        writer = threading.Thread(target=self.client.write, args=("c",), kwargs={"commit_deadline_ts": 9})
        writer.start()
        is_locked.wait()
        with warnings.catch_warnings(action="ignore", category=DeprecationWarning):
            process_id = os.fork()
        if process_id == 0:
            try:
                signal.alarm(20)
                os._exit(self.client.write("c", commit_deadline_ts=9))
            finally:
                os._exit(1)
        is_forked.set()
        writer.join()
        self.assertEqual(os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]), 7)

    def test_strips_the_line_break_of_a_key_file(self):
        self.server.replies.append(COMMITTED)
        with Client(self.url, api_key="key\n") as client:
            self.assertEqual(client.write("c"), 7)

    def test_refuses_url_components_that_it_would_not_send(self):
        for suffix in ["/staging", "/?cluster=staging", "#staging"]:
            with self.subTest(suffix=suffix), self.assertRaises(ValueError):
                Client(self.url + suffix)

    def test_refuses_unsafe_configuration(self):
        for url, api_key in [("127.0.0.1:1", None), ("http://127.0.0.1.invalid", "key"), (self.url, "a\r\nHost: b")]:
            with self.subTest(url=url), self.assertRaises(ValueError):
                Client(url, api_key=api_key)
