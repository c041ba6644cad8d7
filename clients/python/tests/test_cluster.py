"""The client against a real cluster with TLS and API keys."""

import array
import json
import os
import signal
import subprocess
import tempfile
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tidemark import Client, TidemarkError

LAUNCHER = Path(__file__).parents[3] / "bin" / "tidemark"
START_TIMEOUT_SECONDS = 600
TIMEOUT_MS = 30_000


def run_command(*arguments):
    result = subprocess.run([LAUNCHER, *arguments], stdout=subprocess.PIPE, timeout=START_TIMEOUT_SECONDS, check=True)
    return result.stdout.decode()


class ClusterTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        credentials = directory / "credentials"
        run_command("credentials", "create", "--directory", credentials, "--host=localhost")
        scope = ["--name=reader", "--access=read", "--collections=*"]
        cls.read_key = run_command("credentials", "add-key", "--directory", credentials, *scope)
        cls.admin_key = (credentials / "admin.key").read_text().strip()
        cls.ca_file = credentials / "ca.pem"
        options = ["--port=0", "--partitions=2", "--data-directory", directory / "data", "--credentials"]
        process = subprocess.Popen([LAUNCHER, "cluster", "up", *options, credentials / "node"])
        cls.addClassCleanup(process.wait, 60)
        cls.addClassCleanup(process.terminate)
        description = directory / "data" / "cluster.json"
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while not description.exists():
            if process.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError("the cluster did not start")
            time.sleep(0.2)
        cls.cluster = json.loads(description.read_text())

    def open_client(self, **options):
        options = {"api_key": self.admin_key, "ca_file": self.ca_file, **options}
        return self.enterContext(Client(self.cluster["brokers"], **options))

    def setUp(self):
        self.client = self.open_client()

    def test_reports_unknown_and_mistyped_filter_fields(self):
        self.client.create_collection("notes")
        self.client.write("notes", upserts=[{"id": "a", "text": "note", "attributes": {"private": "true"}}])
        page = self.client.search("notes", "note", filter={"field": "privat", "eq": True}, timeout_ms=TIMEOUT_MS)
        self.assertEqual(page["unknown_fields"], ["privat"])
        with self.assertRaisesRegex(TidemarkError, "'private' with type boolean"):
            self.client.search("notes", "note", filter={"field": "private", "eq": True}, timeout_ms=TIMEOUT_MS)

    def test_reads_its_merge_back(self):
        self.client.create_collection("tickets", analyzer="english")
        tickets = [{"id": name, "text": "😀 Charged twice", "attributes": {"new": True}} for name in "ab"]
        first_ts = self.client.write("tickets", upserts=tickets)
        patch = {"id": "a", "attributes": {"duplicates": ["b"], "new": None}}
        self.client.write("tickets", patches=[patch], deletes=[{"id": "b", "version": 2}])

        page = self.client.search("tickets", "charging", count=True, facets=["duplicates"], highlight=True)
        self.assertEqual((page["match_count"], page["facets"]), (1, {"duplicates": [{"value": "b", "count": 1}]}))
        (hit,) = page["hits"]
        (match,) = hit["highlights"][0]["matches"]
        self.assertEqual(hit["text"][match["start"] : match["end"]], "Charged")
        self.assertEqual(hit["attributes"], {"duplicates": ["b"]})
        self.assertEqual(len(self.client.get_documents("tickets", ["a", "b"], snapshot_ts=first_ts)["documents"]), 2)
        self.assertEqual(self.client.get_changes("tickets", first_ts)["changes"][0]["patches"], [patch])

    def test_conditions_apply_only_to_the_named_version(self):
        self.client.create_collection("embedded", vector_dimensions=2)
        first_ts = self.client.write("embedded", upserts=[{"id": name, "text": "note"} for name in "abc"])
        commit_ts = self.client.write(
            "embedded",
            patches=[{"id": "a", "vector": [0, 1], "if_commit_ts": first_ts}],
            deletes=[{"id": "b", "if_commit_ts": first_ts}, {"id": "c", "if_commit_ts": first_ts - 1}],
        )
        page = self.client.get_documents("embedded", ["a", "b", "c"], fields=["vector"], min_ts=commit_ts)
        self.assertEqual({row["id"]: row.get("vector") for row in page["documents"]}, {"a": [0, 1], "c": None})

    def test_corrects_boosts_and_collapses_across_pages(self):
        self.client.create_collection("chunks")
        upserts = [
            {"id": f"{article}-{day}", "text": "mfa reset", "attributes": {"article": article, "day": day}}
            for article in "ab"
            for day in range(2)
        ]
        self.client.write("chunks", upserts=upserts)

        pages = self.client.iterate_pages(
            "chunks",
            "2fa rest",
            mode="keyword",
            match="all",
            limit=1,
            typos=True,
            synonyms=[["2fa", "mfa"]],
            boosts=[{"field": "day", "origin": 1, "half_life": 1}],
            collapse="article",
        )
        self.assertEqual(
            [(page["corrections"], page["hits"][0]["id"]) for page in pages],
            [({"rest": "reset"}, "a-1"), ({"rest": "reset"}, "b-1")],
        )

    def test_searches_only_the_named_text_fields(self):
        self.client.create_collection("fields", text_fields={"subject": 3, "notes": 1})
        upserts = [
            {"id": "a", "texts": {"subject": "Refund", "notes": "secret"}},
            {"id": "b", "texts": {"subject": None, "notes": "refund"}},
        ]
        self.client.write("fields", upserts=upserts)

        (hit,) = self.client.search("fields", "refund", search_fields=["subject"], highlight=True)["hits"]
        self.assertEqual(hit["texts"], {"subject": "Refund"})
        self.assertEqual(hit["highlights"][0]["field"], "subject")
        self.assertEqual(self.client.get_collection("fields")["text_fields"], {"subject": 3, "notes": 1})

    def test_pages_keep_their_snapshot(self):
        self.client.create_collection("pages", vector_dimensions=2)
        ids = [f"{index:02}" for index in range(25)]
        vector = array.array("f", [1, 2])
        self.client.write("pages", upserts=[{"id": name, "text": "", "vector": vector} for name in ids])
        pin = self.client.create_pin(hold_changes=True)
        self.assertTrue(pin["hold_changes"])
        hits = self.client.iterate_hits("pages", mode="vector", vector=[1, 0], exact=True, limit=10)
        first_hit = next(hits)
        self.client.write("pages", deletes=ids)
        purge = self.client.get_purge(self.client.start_purge("pages")["purge_ts"])
        self.assertIn(pin["pin_id"], [blocker["name"] for blocker in purge["blockers"]])

        self.assertEqual([hit["id"] for hit in [first_hit, *hits]], ids)
        pages = self.client.scan_pages(
            "pages", snapshot_ts=self.client.renew_pin(pin["pin_id"])["snapshot_ts"], limit=7
        )
        self.assertCountEqual([document["id"] for page in pages for document in page["documents"]], ids)
        self.client.release_pin(pin["pin_id"])
        self.assertEqual(self.client.get_status()["pin_count"], 0)
        self.assertEqual(self.client.get_collection("pages")["document_count"], 0)
        self.client.delete_collection("pages")

    def test_reports_refusals(self):
        self.client.create_collection("refusals")
        for options, deletes, expected_code in [
            ({"api_key": None}, [], "unauthorized"),
            ({"api_key": self.read_key.strip()}, [], "forbidden"),
            ({"ca_file": None, "max_attempt_count": 1}, [], "connection_failed"),
            ({}, "an id instead of a list", "invalid_request"),
        ]:
            with self.subTest(expected_code), self.assertRaises(TidemarkError) as caught:
                self.open_client(**options).write("refusals", deletes=deletes)
            self.assertEqual((caught.exception.code, caught.exception.is_outcome_unknown), (expected_code, False))

    def test_threads_read_their_writes_after_a_broker_dies(self):
        def write_and_read(index):
            commit_ts = self.client.write("failover", upserts=[{"id": str(index), "text": ""}], timeout_ms=TIMEOUT_MS)
            (document,) = self.client.get_documents("failover", [str(index)], timeout_ms=TIMEOUT_MS)["documents"]
            self.assertEqual(document["commit_ts"], commit_ts)

        self.client.create_collection("failover")
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(write_and_read, range(20)))
            os.kill(next(node["pid"] for node in self.cluster["nodes"] if node["roles"] == ["broker"]), signal.SIGKILL)
            # Reads are repeatable, so these succeed even if they race with the process's exit.
            for _ in self.cluster["brokers"]:
                self.client.get_status()
            list(executor.map(write_and_read, range(20)))
