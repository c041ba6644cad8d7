"""The clients of a history. Each runs in a thread until the recorder stops."""

import itertools
import time

import corpus

COLLECTIONS = ["desk", "tickets", "vectors"]
MARKER_PREFIX = "marker-"


class Clients:
    def __init__(self, recorder, document_count, large_write_probability):
        self.large_write_probability = large_write_probability
        self.recorder = recorder
        self.document_count = document_count
        self.write_ids = itertools.count()
        self.latest_commit_ts = 0
        self.observed_commit_ts = {}
        self.last_acknowledgment_time = dict.fromkeys(COLLECTIONS, 0.0)

    def choose_id(self, generator):
        limit = generator.choice([20, 500, self.document_count * 11 // 10])
        return f"d{generator.randrange(limit)}"

    def generate_write(self, generator, collection):
        """Every write has its own marker document, whose final commit_ts tells whether and when it committed."""
        write_id = next(self.write_ids)
        text = {"texts": {}} if collection in corpus.TEXT_FIELDS else {"text": ""}
        request = {"upserts": [{"id": f"{MARKER_PREFIX}{write_id}"} | text], "deletes": [], "patches": []}
        operation_count = 200 if generator.random() < 0.005 else generator.randint(1, 5)
        for document_id in sorted({self.choose_id(generator) for _ in range(operation_count)}):
            version = {"version": max(0, write_id // 50 + generator.randint(-4, 2))}
            observed_ts = self.observed_commit_ts.get((collection, document_id))
            condition = {"if_commit_ts": observed_ts} if observed_ts else {}
            match generator.randrange(10):
                case 0 | 1 | 2:
                    request["upserts"].append(corpus.generate_document(generator, collection, document_id))
                case 3 | 4:
                    request["upserts"].append(corpus.generate_document(generator, collection, document_id) | version)
                case 5:
                    request["deletes"].append(generator.choice([document_id, {"id": document_id} | version]))
                case 6 if condition:
                    request["deletes"].append({"id": document_id} | condition)
                case 7 if condition:
                    patch = {"id": document_id, "attributes": corpus.generate_attributes(generator)} | condition
                    if collection in corpus.VECTOR_DIMENSIONS:
                        patch["vector"] = corpus.generate_vector(generator, collection)
                    request["patches"].append(patch)
                case 9 if collection in corpus.VECTOR_DIMENSIONS:
                    request["patches"].append(
                        {"id": document_id, "vector": corpus.generate_vector(generator, collection)} | condition
                    )
                case 8:
                    attributes = corpus.generate_attributes(generator) | {generator.choice(["status", "thread"]): None}
                    request["patches"].append({"id": document_id, "attributes": attributes})
        if len(request["upserts"]) > 1 and generator.random() < self.large_write_probability:
            # A document of over 256 KiB starts a backlog on the readers, and so does each later patch of it.
            upsert = request["upserts"][-1]
            holder, name = (upsert["texts"], next(iter(upsert["texts"]))) if "texts" in upsert else (upsert, "text")
            holder[name] += " " * 270_000
        return request

    def generate_get(self, generator):
        return {"ids": [self.choose_id(generator) for _ in range(8)]} | self.choose_snapshot(generator)

    def choose_snapshot(self, generator):
        past_ts = self.latest_commit_ts - generator.randrange(45_000_000)
        options = [{}, {}, {"min_ts": self.latest_commit_ts}, {"min_ts": past_ts}, {"snapshot_ts": past_ts}]
        return generator.choice(options) if self.latest_commit_ts else {}

    def observe_response(self, event):
        if event["status"] != 200:
            return
        collection = event["collection"]
        if event["kind"] == "write":
            commit_ts = event["response"]["commit_ts"]
            self.latest_commit_ts = max(self.latest_commit_ts, commit_ts)
            self.last_acknowledgment_time[collection] = event["end"]
            for upsert in event["request"]["upserts"][1:]:
                self.observed_commit_ts[collection, upsert["id"]] = commit_ts
        for document in event["response"].get("documents", []):
            self.observed_commit_ts[collection, document["id"]] = document["commit_ts"]

    def send_write(self, generator, timeouts_ms):
        collection = generator.choice(COLLECTIONS)
        request = self.generate_write(generator, collection) | {"timeout_ms": generator.choice(timeouts_ms)}
        if self.latest_commit_ts and generator.random() < 0.5:
            request["commit_deadline_ts"] = self.latest_commit_ts + 10_000_000
        event = self.recorder.record_request("write", collection, request)
        self.observe_response(event)
        if event["status"] == 200 and generator.random() < 0.2:
            ids = [operation["id"] for operation in request["upserts"] + request["patches"]]
            position = {generator.choice(["min_ts", "snapshot_ts"]): event["response"]["commit_ts"]}
            self.recorder.record_request("get", collection, {"ids": ids} | position)

    def send_final_write(self, generator, collection):
        """Each attempt is a new write with its own marker."""
        for _ in range(20):
            event = self.recorder.record_request("write", collection, self.generate_write(generator, collection))
            self.observe_response(event)
            if event["status"] == 200:
                return
            time.sleep(1)
        self.recorder.report_violation("P8", f"No write to {collection} succeeds after the faults: {event['response']}")

    def send_batch(self, generator):
        items = []
        for collection in generator.choices(COLLECTIONS, k=generator.choice([2, 8, 40])):
            kind = generator.choice(["write", "get", "search", "search", "search"])
            if kind == "search":
                request = corpus.generate_search(generator, collection) | self.choose_snapshot(generator)
            else:
                request = self.generate_get(generator) if kind == "get" else self.generate_write(generator, collection)
            items.append((kind, collection, request | {"timeout_ms": 5000}))
        for event in self.recorder.record_batch(items):
            self.observe_response(event)

    def send_search_burst(self, generator):
        """Sends default searches of one collection at once, so that the readers rank them together."""
        collection = generator.choice(COLLECTIONS)
        requests = [corpus.generate_search(generator, collection) for _ in range(80)]
        names = ("query", "vector", "filter", "phrases", "exclusions")
        defaults = {"mode": "hybrid", "limit": 10, "exact": False, "timeout_ms": 5000}
        self.recorder.record_batch(
            [
                ("search", collection, defaults | {name: request[name] for name in names if name in request})
                for request in requests
                if request["mode"] != "keyword"
            ]
        )

    def send_get(self, generator):
        request = self.generate_get(generator)
        self.observe_response(self.recorder.record_request("get", generator.choice(COLLECTIONS), request))

    def send_search(self, generator):
        collection = generator.choice(COLLECTIONS)
        request = corpus.generate_search(generator, collection) | self.choose_snapshot(generator)
        self.recorder.record_request("search", collection, request | {"timeout_ms": generator.choice([1000, 5000])})

    def page_through_search(self, generator):
        collection = generator.choice(COLLECTIONS)
        request = corpus.generate_search(generator, collection) | {"timeout_ms": 5000}
        if request["mode"] != "keyword":
            request["exact"] = True
        page = self.recorder.record_request("search", collection, request)
        first_ts, offset = page["response"].get("snapshot_ts"), 0
        for _ in range(6):
            if not page["response"].get("next_cursor") or self.recorder.stopping.wait(generator.random() * 2):
                return
            offset += len(page["response"]["hits"])
            request = request | {"cursor": page["response"]["next_cursor"]}
            page = self.recorder.record_until_success("search", collection, request, offset=offset, cursor_ts=first_ts)

    def scan_collection(self, collection, **fields):
        """Returns the pages, or None if one failed. The last event lists them, so that completeness is checked."""
        request, pages = {"limit": 5000, "timeout_ms": 30_000}, []
        if fields.get("is_final"):
            request["min_ts"] = self.latest_commit_ts
        while True:
            page = self.recorder.record_until_success("scan", collection, request, **fields)
            if page["status"] != 200:
                return None
            pages.append(page["response"])
            if page["response"]["next_cursor"] is None:
                page["pages"] = pages
                return pages
            request = {"limit": 5000, "timeout_ms": 30_000, "cursor": page["response"]["next_cursor"]}
            fields["cursor_ts"] = pages[0]["snapshot_ts"]

    def follow_changes(self, collection):
        """Follows the feed until a position expires."""
        description = self.recorder.record_until_success("describe", collection, None)
        if description["status"] != 200:
            return
        request = {"after_ts": description["response"]["snapshot_ts"], "limit": 100}
        while not self.recorder.stopping.wait(0.5):
            page = self.recorder.record_request("changes", collection, request)
            if page["status"] == 410:
                return
            if page["status"] == 200:
                request = {"after_ts": page["response"]["through_ts"], "limit": 100}
                if len(changes := page["response"]["changes"]) > 1:
                    # A consumer may also continue from any commit_ts of the page.
                    request["after_ts"] = changes[len(changes) // 2]["commit_ts"]
                request |= {"epoch_id": page["response"]["epoch_id"]} if "epoch_id" in page["response"] else {}

    def list_loops(self, writer_count, write_timeouts_ms):
        """Returns (mean delay in seconds, function of a random generator) for each client."""
        return [
            *[(writer_count / 100, lambda generator: self.send_write(generator, write_timeouts_ms))] * writer_count,
            *[(0.12, self.send_search)] * 4,
            *[(0.2, self.page_through_search)] * 4,
            *[(0.1, self.send_get)] * 2,
            (0.7, self.send_batch),
            (4, self.send_search_burst),
            (1, lambda generator: self.recorder.record_request("describe", generator.choice(COLLECTIONS), None)),
            (max(10, self.document_count / 500), lambda generator: self.scan_collection(generator.choice(COLLECTIONS))),
            *[(0.1, lambda _, name=name: self.follow_changes(name)) for name in COLLECTIONS],
        ]

    def is_write_stalled(self, collection):
        return time.monotonic() - self.last_acknowledgment_time[collection] > 0.08
