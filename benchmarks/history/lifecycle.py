"""Clients and checks for pins, `replace`, drops and purges."""

import itertools
import subprocess
import time

import corpus
from clients import COLLECTIONS

ROTATING, SECRETS = "rotating", "secrets"
BASE_DOCUMENT_COUNT = 12


class LifecycleClients:
    def __init__(self, cluster, clients):
        self.cluster, self.clients, self.recorder = cluster, clients, clients.recorder
        self.ids = itertools.count()

    def hold_pin(self, generator):
        """Reads a pinned snapshot and its changes for longer than both retentions."""
        ttl_s, event = 70, self.recorder.add_event("pin")
        event["status"], event["response"] = self.recorder.send_request(
            "POST", "/v1/pins", {"hold_changes": True, "ttl_ms": ttl_s * 1000}
        )
        if event["status"] != 200:
            return
        pin_ts, path = event["response"]["snapshot_ts"], f"/v1/pins/{event['response']['pin_id']}"
        pinned_until, deadline = event["start"] + ttl_s, time.monotonic() + generator.choice([30, 80, 100])
        while time.monotonic() < deadline and not self.recorder.stopping.wait(1.5):
            collection = generator.choice(COLLECTIONS)
            kind, request = generator.choice(
                [
                    ("get", {"ids": [self.clients.choose_id(generator) for _ in range(30)], "snapshot_ts": pin_ts}),
                    (
                        "search",
                        corpus.generate_search(generator, collection) | {"snapshot_ts": pin_ts, "timeout_ms": 5000},
                    ),
                    ("changes", {"after_ts": pin_ts, "limit": 20}),
                ]
            )
            self.recorder.record_request(kind, collection, request, pinned_until=pinned_until)
            if generator.random() < 0.1:
                start = time.monotonic()
                status, response = self.recorder.send_request("PUT", path, {"ttl_ms": ttl_s * 1000})
                if status == 200:
                    pinned_until = start + ttl_s
                elif 400 <= status < 429 and time.monotonic() < pinned_until:
                    self.recorder.report_violation(
                        "pin renewal", f"The renewal of a live pin at {pin_ts} got {response}"
                    )
        self.recorder.send_until_success("DELETE", path)

    def replace_collection(self, generator):
        """Builds a named or hidden collection with a generation's base documents, and publishes it as ROTATING."""
        generation = next(self.ids)
        settings = {"partitions": generator.randint(1, 4), "analyzer": generator.choice(["standard", "english"])}
        if generator.random() < 0.5:
            source = self.recorder.send_until_success(
                "POST", f"/v1/collections/{ROTATING}/hidden", settings | {"ttl_ms": 300_000}
            )[1]["name"]
        else:
            self.recorder.send_until_success("PUT", f"/v1/collections/{(source := f'source-{generation}')}", settings)
        upserts = [
            {"id": f"base-{generation}-{index}", "text": "base", "version": 1} for index in range(BASE_DOCUMENT_COUNT)
        ]
        if (
            result := self.recorder.send_until_success("POST", f"/v1/collections/{source}/write", {"upserts": upserts})
        )[0] != 200:
            return self.recorder.report_violation("replace source", f"A write to {source} got {result}")
        event = self.recorder.add_event("replace", generation=generation, source=source)
        deadline_ts = result[1]["commit_ts"] + 10_000_000
        event["status"], event["response"] = self.recorder.send_request(
            "POST", f"/v1/collections/{ROTATING}/replace?commit_deadline_ts={deadline_ts}", {"source": source}
        )
        event["end"] = time.monotonic()
        if event["status"] != 200:
            # After the deadline, the name's documents tell the outcome.
            while (
                self.recorder.send_until_success("POST", f"/v1/collections/{SECRETS}/write", {})[1].get("commit_ts", 0)
                <= deadline_ts
            ):
                time.sleep(1)
            description = self.recorder.send_until_success("GET", f"/v1/collections/{ROTATING}")[1]
            request = {"ids": [upserts[0]["id"]], "min_ts": description.get("snapshot_ts", 0)}
            if self.recorder.send_until_success("POST", f"/v1/collections/{ROTATING}/get", request)[1].get("documents"):
                event["published_ts"] = description["published_ts"]
            else:
                self.recorder.send_until_success("DELETE", f"/v1/collections/{source}")
        else:
            event["published_ts"] = event["response"]["published_ts"]
        return None

    def write_rotating(self, generator):
        write_id = next(self.ids)
        request = {
            "upserts": [{"id": f"w-{write_id}-{index}", "text": "written"} for index in range(3)],
            "timeout_ms": generator.choice([300, 5000]),
        }
        event = self.recorder.add_event("rotating_write", write_id=write_id)
        event["status"], event["response"] = self.recorder.send_request(
            "POST", f"/v1/collections/{ROTATING}/write", request
        )
        event["end"] = time.monotonic()
        if event["status"] == 200:
            self.clients.latest_commit_ts = max(self.clients.latest_commit_ts, event["response"]["commit_ts"])

    def read_rotating(self, generator):
        request = {
            "query": "base written",
            "limit": 1000,
            "rank_window": 1000,
            "exact": True,
            "fields": [],
            "mode": generator.choice(["keyword", "vector", "hybrid"]),
        }
        event = self.recorder.add_event(
            "rotating_read", request=request | generator.choice([{}, {"min_ts": self.clients.latest_commit_ts}])
        )
        event["status"], event["response"] = self.recorder.send_request(
            "POST", f"/v1/collections/{ROTATING}/search", event["request"]
        )
        event["end"] = time.monotonic()
        if event["status"] == 200:
            event["response"]["hits"] = [
                (hit["id"], hit["commit_ts"], "keyword" in hit, "vector" in hit) for hit in event["response"]["hits"]
            ]

    def find_canary_files(self, canaries):
        directories = [self.cluster.store_directory, *(node.data_directory for node in self.cluster.nodes)]
        patterns = [part for canary in canaries for part in ("-e", canary)]
        return subprocess.run(
            ["grep", "-r", "-l", "-a", "-F", "-s", *patterns, *directories], capture_output=True, text=True
        ).stdout.split()

    def purge_canary(self, generator):
        """Writes a random word, removes it, purges, and searches the store and all disks for it."""
        canary, path = "".join(generator.choices("bcdfghjklmnpqrtvwxz", k=24)), f"/v1/collections/{SECRETS}/write"
        ids = [f"secret-{next(self.ids)}" for _ in range(8)]
        upserts = [{"id": key, "text": canary, "attributes": {"secret": canary}, "version": 1} for key in ids]
        self.recorder.send_until_success("POST", path, {"upserts": upserts})
        time.sleep(5)
        event = self.recorder.add_event("purge", canary=canary, files_before=len(self.find_canary_files([canary])))
        self.recorder.send_until_success(
            "POST",
            path,
            {
                "deletes": [{"id": key, "version": 2} for key in ids[:4]],
                "upserts": [{"id": key, "text": "redacted", "version": 2} for key in ids[4:]],
            },
        )
        event["purge_ts"] = self.recorder.send_until_success("POST", "/v1/admin/purges", {"collection": SECRETS})[1][
            "purge_ts"
        ]
        while not self.recorder.stopping.wait(2) and not self.poll_purge(event):
            pass

    def poll_purge(self, event):
        status, response = self.recorder.send_request("GET", f"/v1/admin/purges/{event['purge_ts']}")
        if 400 <= status < 429:
            self.recorder.report_violation("purge", f"Purge {event['purge_ts']} got {response}")
            return True
        event["blockers"] = response.get("blockers", event.get("blockers"))
        if response.get("complete"):
            event.update(files_after=self.find_canary_files([event["canary"]]), end=time.monotonic())
            print(
                f"{time.strftime('%T')} purge complete after {event['end'] - event['start']:.0f} s;"
                f" files: {event['files_before']} before, {event['files_after']} after"
            )
        return response.get("complete")

    def list_loops(self):
        return [
            (15, self.hold_pin),
            (6, self.replace_collection),
            (0.3, self.write_rotating),
            (0.3, self.write_rotating),
            (0.4, self.read_rotating),
            (20, self.purge_canary),
            (40, self.purge_canary),
        ]


def check_lifecycle(checker):
    events, report = checker.events, checker.report_violation
    for event in events["pin"]:
        if event.get("status") == 200:
            checker.counts["pins"] += 1
            if event["response"]["snapshot_ts"] < checker.get_acknowledged_ts(event["start"]):
                report("pin creation", "The pin lacks an acknowledged write", event)
    for event in events["purge"]:
        checker.counts[f"purges {'completed' if 'end' in event else 'pending'}"] += 1
        restored = {
            name
            for fault in events["fault"]
            if fault["fault"] == "old_disk" and fault["start"] < event.get("end", 0) < fault.get("end", 0) + 40
            for name in fault["nodes"]
        }
        if files := [
            path for path in event.get("files_after", []) if not any(f"/{name}/" in path for name in restored)
        ]:
            report("P9", f"A complete purge left its text in {files}", event)
    generations = sorted(
        (event["published_ts"], event["generation"]) for event in events["replace"] if "published_ts" in event
    )
    checker.counts["replacements"] = len(generations)
    for event in events["replace"]:
        is_unknown = event.get("status", 0) == 0 or event["response"].get("error", {}).get("code") == "commit_unknown"
        if event.get("status") != 200 and "published_ts" in event and not is_unknown:
            report("refused replace", f"A refused replace was published: {event['response']}", event)
        if event.get("status") == 200 and event["published_ts"] <= checker.get_acknowledged_ts(event["start"]):
            report("order", "An earlier write has a commit_ts above published_ts", event)
    writes = {event["write_id"]: event for event in events["rotating_write"] if "end" in event}
    commits = {write_id: event["response"]["commit_ts"] for write_id, event in writes.items() if event["status"] == 200}
    reads = [event for event in events["rotating_read"] if event.get("status") == 200]
    for key, commit_ts, *_ in (hit for event in reads for hit in event["response"]["hits"] if hit[0].startswith("w-")):
        write = writes.get(write_id := int(key.split("-")[1]), {"status": 0})
        if write["status"] not in (0, 200) and write["response"].get("error", {}).get("code") != "commit_unknown":
            report("P7", f"The refused write {write_id} is visible: {write['response']}")
        if commits.setdefault(write_id, commit_ts) != commit_ts:
            report("P7", f"Write {write_id} has the commit_ts values {commits[write_id]} and {commit_ts}")
    checker.counts["writes beside replacements"] = len(commits)
    for event in events["rotating_write"] + events["rotating_read"]:
        if event.get("status", 0) not in (-1, 0, 200, 429, 503, 504):
            report("replace availability", f"A request beside a replace got {event['response']}", event)
    for event in reads:
        checker.counts["searches beside replacements"] += 1
        checker.run_check(checker.check_snapshot, event)
        snapshot_ts, hits = event["response"]["snapshot_ts"], event["response"]["hits"]
        published_ts, generation = max(entry for entry in generations if entry[0] <= snapshot_ts)
        expected = {f"base-{generation}-{index}" for index in range(BASE_DOCUMENT_COUNT)}
        expected |= {
            f"w-{write_id}-{index}"
            for write_id, ts in commits.items()
            if published_ts < ts <= snapshot_ts
            for index in range(3)
        }
        actual = {hit[0] for hit in hits}
        if len(expected) < 1000 and (actual != expected or len(hits) != len(actual)):
            report(
                "replace atomicity",
                f"extra {sorted(actual - expected)[:9]}, missing {sorted(expected - actual)[:9]},"
                f" published_ts {published_ts}",
                event,
            )
        if len(expected) < 1000 and event["request"]["mode"] == "hybrid" and not all(hit[2] and hit[3] for hit in hits):
            report("P2 lanes", "A hit is in only one lane", event)
