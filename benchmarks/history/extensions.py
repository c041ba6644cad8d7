"""Clients and checks for non-ASCII text, highlights, `delete --filter`, large patches, P10, P11 and rejoin times."""

import hashlib
import json
import random
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from clients import COLLECTIONS
from cluster import LAUNCHER
from machine import allocate_port, wait_until

NOTES_PATH, WIDE_PATH, NOISY_PATH = (f"/v1/collections/{name}" for name in ("notes", "wide", "noisy"))
# No word shares a token with another. The separators have no token, and two of them lie outside the BMP.
NOTE_WORDS = [
    "возврат",
    "Müller",
    "επιστροφή",
    "退款",
    "환불",
    "Straße",
    "café",
    "\uff21\uff22\uff23",
    "𠀀𠀁",
    "refund",
]
SEPARATORS = [" ", " 😀 ", "\n", " \u0000 ", " 👩‍👩‍👧 ", "\u2028"]
NOTE_IDS = [f"{prefix}{index}" for prefix in ("é", "e\u0301", "😀", "\uffff", "\u0000", "a/b ") for index in range(20)]
NOTE_STATUSES = ["offen", "geschlossen", "已关闭", "закрыт"]
MAX_REJOIN_S = 10


def generate_note_text(seed):
    generator = random.Random(seed)
    return "".join(
        word + generator.choice(SEPARATORS) for word in generator.choices(NOTE_WORDS, k=generator.randint(1, 12))
    )


def compute_directory_digest(directory):
    digest = hashlib.sha256()
    for path in sorted(path for path in directory.rglob("*") if path.is_file() and path.stat().st_size):
        digest.update(str(path).encode() + path.read_bytes())
    return digest.hexdigest()


class ExtensionClients:
    def __init__(self, options, operator):
        self.options, self.operator, self.cluster, self.recorder = (
            options,
            operator,
            operator.cluster,
            operator.recorder,
        )
        self.foreign_directory = options.directory / "temporary" / "foreign"
        for path in (NOTES_PATH, WIDE_PATH, NOISY_PATH):
            self.recorder.send_until_success("PUT", path, {})

    def require(self, condition, promise, message):
        self.recorder.add_event("extension_check", promise=promise)
        if not condition:
            self.recorder.report_violation(promise, message)

    def write_notes(self, generator):
        """A note's text is a function of its attribute `seed`, so each response can be checked by itself."""
        *upserted_ids, patched_id = generator.sample(NOTE_IDS, 4)
        upserts = [
            {
                "id": key,
                "text": generate_note_text(seed := generator.randrange(1 << 40)),
                "attributes": {"seed": seed, "état": generator.choice(NOTE_STATUSES)},
            }
            for key in upserted_ids
        ]
        patches = [{"id": patched_id, "attributes": {"état": generator.choice(NOTE_STATUSES)}}]
        self.recorder.send_request("POST", f"{NOTES_PATH}/write", {"upserts": upserts, "patches": patches})

    def get_notes(self, **position):
        """Returns the snapshot_ts and the documents by id, or None if the snapshot has expired."""
        status, response = self.recorder.send_until_success("POST", f"{NOTES_PATH}/get", {"ids": NOTE_IDS} | position)
        return (
            (response["snapshot_ts"], {document["id"]: document for document in response["documents"]})
            if status == 200
            else None
        )

    def search_notes(self, generator):
        word = generator.choice(NOTE_WORDS)
        request = {
            "query": word,
            "mode": "keyword",
            "limit": 200,
            "highlight": {"snippet_count": 20, "snippet_length": generator.choice([10, 40, 2000])},
        }
        status, response = self.recorder.send_request("POST", f"{NOTES_PATH}/search", request)
        if status != 200 or not (notes := self.get_notes(snapshot_ts=response["snapshot_ts"])):
            return
        hits, documents = response["hits"], notes[1]
        self.require(
            all(note["text"] == generate_note_text(note["attributes"]["seed"]) for note in documents.values()),
            "P2 non-ASCII",
            f"Changed text in {documents}",
        )
        expected = {key: note["commit_ts"] for key, note in documents.items() if word in note["text"]}
        self.require(
            {hit["id"]: hit["commit_ts"] for hit in hits} == expected,
            "P2 non-ASCII",
            f"{request} at {notes[0]} got {hits}, expected {expected}",
        )
        self.require(
            hits == sorted(hits, key=lambda hit: (-hit["score"], hit["id"].encode())),
            "P2 non-ASCII",
            f"Ties are not in UTF-8 order: {hits}",
        )
        for hit in hits:
            text, snippets = hit["text"], hit["highlights"]
            is_valid = snippets and all(
                snippet["text"] == text[snippet["start"] : snippet["end"]]
                and {text[match["start"] : match["end"]] for match in snippet["matches"]} == {word}
                for snippet in snippets
            )
            self.require(is_valid, "P2 highlights", f"{request} got {hit}")

    def run_delete_filter(self):
        """Compares the feed's deletes with the filter, and the remaining notes with the exit status."""
        note_status = random.choice(NOTE_STATUSES)
        pin = self.recorder.send_until_success("POST", "/v1/pins", {"hold_changes": True, "ttl_ms": 300_000})[1]
        arguments = ["--collection", "notes", "--filter", json.dumps({"field": "état", "eq": note_status})]
        command = self.operator.disturb_command(*self.operator.start_command("delete", *arguments), max_delay_s=0.5)
        end_ts = self.recorder.send_until_success("POST", f"{NOTES_PATH}/write", {})[1]["commit_ts"]
        before, after, after_ts = (
            self.get_notes(snapshot_ts=pin["snapshot_ts"])[1],
            self.get_notes(snapshot_ts=end_ts)[1],
            pin["snapshot_ts"],
        )
        while after_ts < end_ts:
            page = self.recorder.send_until_success("GET", f"{NOTES_PATH}/changes?after_ts={after_ts}")[1]
            after_ts = page["through_ts"]
            for change in (change for change in page["changes"] if change["deletes"]):
                old, new = (self.get_notes(snapshot_ts=change["commit_ts"] + offset)[1] for offset in (-1, 0))
                wrong_ids = [key for key in old.keys() - new.keys() if old[key]["attributes"]["état"] != note_status]
                self.require(
                    not wrong_ids, "delete --filter", f"{arguments} deleted {wrong_ids} at {change['commit_ts']}"
                )
        kept_ids = [
            key for key, note in after.items() if note == before.get(key) and note["attributes"]["état"] == note_status
        ]
        self.require(
            command["exit_status"] != 0 or not kept_ids,
            "delete --filter",
            f"{arguments} exited with 0 and kept {kept_ids}",
        )
        self.recorder.send_until_success("DELETE", f"/v1/pins/{pin['pin_id']}")

    def patch_wide_document(self, generator):
        """Concurrent patches exceed the limit of 200,000 values together. Each acknowledged one must apply."""
        key, element = f"w{generator.randrange(1 << 40)}", generator.choice([1, 100, "a"])
        upsert = {"id": key, "text": "", "attributes": {"stored": [element] * generator.choice([10, 30_000, 100_000])}}
        if self.recorder.send_request("POST", f"{WIDE_PATH}/write", {"upserts": [upsert]})[0] != 200:
            return
        requests = {name: {"patches": [{"id": key, "attributes": {name: [1] * 90_000}}]} for name in ("a", "b", "c")}
        with ThreadPoolExecutor() as executor:
            results = dict(
                zip(
                    requests,
                    executor.map(
                        lambda request: self.recorder.send_request("POST", f"{WIDE_PATH}/write", request),
                        requests.values(),
                    ),
                    strict=True,
                )
            )
        if commits := {name: response["commit_ts"] for name, (status, response) in results.items() if status == 200}:
            document = self.recorder.send_until_success(
                "POST", f"{WIDE_PATH}/get", {"ids": [key], "min_ts": max(commits.values()), "timeout_ms": 10_000}
            )[1]["documents"][0]
            self.require(
                commits.keys() <= document["attributes"].keys(),
                "patch limits",
                f"The patches {commits} left {list(document['attributes'])}",
            )
        self.recorder.send_until_success("POST", f"{WIDE_PATH}/write", {"deletes": [key]})

    def send_large_request(self, generator):
        """Sends a request near the limits. check_extensions counts the other collections' refusals during it."""
        text = " ".join(f"t{generator.randrange(1 << 24):x}" for _ in range(30_000))
        kind, request = generator.choice(
            [
                ("write", {"upserts": [{"id": f"n{index}", "text": text} for index in range(16)]}),
                ("write", {"upserts": [{"id": f"s{index}", "text": "short"} for index in range(10_000)]}),
                ("write", {"patches": [{"id": f"n{index}", "attributes": {"count": 1}} for index in range(16)]}),
                ("get", {"ids": [f"n{index}" for index in range(10_000)]}),
                ("search", {"query": text[:60_000], "limit": 1000, "count": True}),
            ]
        )
        event = self.recorder.add_event("large_request", operation=kind)
        event.update(
            status=self.recorder.send_request("POST", f"{NOISY_PATH}/{kind}", request | {"timeout_ms": 30_000})[0],
            end=time.monotonic(),
        )

    def create_foreign_cluster(self):
        port = allocate_port()
        process = subprocess.Popen(
            [
                LAUNCHER,
                "dev",
                f"--port={port}",
                "--set=flush_interval=1s",
                f"--data-directory={self.foreign_directory}",
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        try:
            wait_until((self.foreign_directory / "cluster.json").exists, 120, "foreign cluster")
            for method, path, body in (
                ("PUT", "", {}),
                ("POST", "/write", {"upserts": [{"id": "d1", "text": "foreign"}]}),
            ):
                self.cluster.send_checked_request(
                    method, f"/v1/collections/tickets{path}", body, url=f"http://127.0.0.1:{port}"
                )
            wait_until(lambda: any((self.foreign_directory / "objects").glob("*.rows")), 60, "foreign segment")
        finally:
            process.kill()
            process.wait()

    def run_foreign_node(self):
        """Starts a node on another cluster's disk or store. The final scans show any effect on this cluster."""
        if not self.foreign_directory.exists():
            self.create_foreign_cluster()
        empty_directory, foreign_store = self.foreign_directory.with_name("empty"), self.foreign_directory / "objects"
        roles, data_directory, store = random.choice(
            [
                ("log,indexer,keyword-reader", self.foreign_directory / "nodes" / "dev", self.cluster.object_store),
                ("vector-reader", self.foreign_directory / "nodes" / "dev-vector", self.cluster.object_store),
                ("indexer", empty_directory, foreign_store),
            ]
        )
        digest = compute_directory_digest(self.foreign_directory)
        command = [
            LAUNCHER,
            "node",
            "--name=foreign",
            f"--roles={roles}",
            "--shared-cores",
            f"--rpc-port={allocate_port()}",
            f"--data-directory={data_directory}",
            f"--object-store={store}",
            f"--controllers={','.join(node.address for node in self.cluster.get_nodes('controller'))}",
            *([f"--credentials={self.options.directory / 'credentials' / 'node'}"] if self.cluster.has_tls else []),
        ]
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            wait_until(lambda: process.poll() is not None, 120, f"exit of {command}")
        finally:
            process.kill()
            process.wait()
        self.require(
            compute_directory_digest(self.foreign_directory) == digest,
            "P10",
            f"{command} changed the foreign cluster's files",
        )
        shutil.rmtree(empty_directory, ignore_errors=True)

    def list_loops(self):
        loops = [(0.4, self.write_notes), (0.5, self.search_notes), (25, self.patch_wide_document)]
        return loops + [(6, self.send_large_request)] * self.options.large_requests


def check_extensions(checker):
    """The timing promises are printed and not judged, because they depend on the machine's spare capacity."""
    events = checker.events
    checker.counts.update(f"checks of {event['promise']}" for event in events["extension_check"])
    for fault in events["fault"]:
        if "rejoined" in fault:
            is_late = fault["rejoined"] - fault["end"] > MAX_REJOIN_S
            checker.counts[f"P8 rejoins {'after' if is_late else 'within'} {MAX_REJOIN_S} s"] += 1
    faults = [(fault["start"], fault.get("healthy", fault.get("end", float("inf")) + 15)) for fault in events["fault"]]
    intervals = [(event["start"], event.get("end", event["start"]) + 2) for event in events["large_request"]]
    for read in (read for read in events["search"] + events["get"] if read["collection"] in COLLECTIONS):
        if not any(start < read["end"] and read["start"] < end for start, end in faults):
            period = (
                "during" if any(start < read["end"] and read["start"] < end for start, end in intervals) else "outside"
            )
            outcome = "refused" if read["status"] in (429, 503, 504) else "answered"
            checker.counts[f"P11 reads {outcome} {period} another collection's large request"] += 1
