"""Checks a recorded history against the promises. P1 to P8 are those of docs/guarantees.md."""

import bisect
import collections
import itertools
import json
import math
import re

import numpy as np
from clients import COLLECTIONS
from extensions import check_extensions
from lifecycle import check_lifecycle
from model import NEVER, CollectionModel
from reference import ReferenceSearch, SearchIndex

READ_KINDS = ("search", "get", "scan", "describe", "changes")
FRESHNESS_S = 2
RETENTION_MARGIN_S = 2
FAULT_RECOVERY_S = 15
MAX_PRINTED_VIOLATIONS = 4


class ViolationError(Exception):
    pass


def require(condition, promise, message):
    if not condition:
        raise ViolationError(promise, message)


def require_equal(actual, expected, promise, subject):
    if actual != expected:
        raise ViolationError(promise, f"{subject}: got {str(actual)[:900]}, expected {str(expected)[:900]}")


def parse_seconds(duration):
    return int(duration[:-1]) * {"s": 1, "m": 60, "h": 3600}[duration[-1]]


def get_error_code(event):
    return event["response"].get("error", {}).get("code", "no_response" if event["status"] == 0 else "not_sent")


class HistoryChecker:
    def __init__(self, events):
        self.events = collections.defaultdict(list)
        for event in events:
            if event["kind"] in ("write", *READ_KINDS) and "status" not in event:
                event = event | {"status": 0, "response": {}, "end": NEVER}
            self.events[event["kind"]].append(event)
        self.settings = self.events["start"][0]["settings"]
        self.counts, self.violations, self.recalls = collections.Counter(), collections.Counter(), []
        self.models, self.indexes, self.commits = {}, {}, collections.defaultdict(list)
        # Each collection's descriptions by published_ts.
        self.generations = collections.defaultdict(dict)
        for event in self.events["describe"]:
            if event["status"] == 200:
                self.generations[event["collection"]][event["response"].get("published_ts", 0)] = event["response"]
        self.acknowledgments = sorted((e["end"], e["response"]["commit_ts"]) for e in self.list_acknowledged_writes())
        self.write_starts = sorted((e["response"]["commit_ts"], e["start"]) for e in self.list_acknowledged_writes())
        self.running_maximum_ts = [0, *itertools.accumulate((ts for _, ts in self.acknowledgments), max)]

    def list_acknowledged_writes(self):
        return [event for event in self.events["write"] + self.events["rotating_write"] if event.get("status") == 200]

    def get_earliest_time(self, timestamp):
        """Returns a time at which the cluster had not yet passed the timestamp."""
        index = bisect.bisect(self.write_starts, (timestamp, NEVER))
        return max((start for _, start in self.write_starts[max(0, index - 50) : index]), default=0)

    def get_acknowledged_ts(self, time):
        """Returns the highest commit_ts that a client had received at that time."""
        return self.running_maximum_ts[bisect.bisect(self.acknowledgments, (time, 0))]

    def report_violation(self, promise, message, event=None):
        self.violations[promise] += 1
        if self.violations[promise] <= MAX_PRINTED_VIOLATIONS:
            context = {name: value for name, value in (event or {}).items() if name not in ("response", "pages")}
            timestamp = (event or {}).get("response", {}).get("snapshot_ts")
            print(f"VIOLATION {promise}: {message}\n  snapshot_ts {timestamp} {json.dumps(context)[:900]}")

    def run_check(self, check, event):
        try:
            check(event)
        except ViolationError as violation:
            self.report_violation(*violation.args, event)

    def replay_writes(self):
        final_scans = {
            event["collection"]: event for event in self.events["scan"] if event.get("is_final") and "pages" in event
        }
        require_equal(sorted(final_scans), COLLECTIONS, "P8", "complete final scans")
        self.final_commit_ts = {
            document["id"]: document["commit_ts"]
            for scan in final_scans.values()
            for page in scan["pages"]
            for document in page["documents"]
        }
        for event in self.events["write"]:
            self.run_check(self.check_write, event)
        for event in self.events["command"]:
            for change in event.get("changes", []):
                self.commits[event["collection"]].append((change["commit_ts"], change))
        for load in self.events["load"]:
            if generations := self.generations[name := load["collection"]]:
                self.models[name] = CollectionModel()
                self.models[name].apply_load(load["rows"], generations[min(generations)]["created_ts"])
                self.commits[name].sort(key=lambda commit: commit[0])
                for commit_ts, request in self.commits[name]:
                    self.models[name].apply_write(request, commit_ts)
        timestamps = [commit_ts for commits in self.commits.values() for commit_ts, _ in commits]
        require_equal(len(set(timestamps)), len(timestamps), "P6", "distinct commit timestamps")

    def check_write(self, event):
        marker_ts = self.final_commit_ts.get(event["request"]["upserts"][0]["id"])
        commit_ts = event["response"].get("commit_ts", marker_ts)
        if commit_ts:
            self.commits[event["collection"]].append((commit_ts, event["request"]))
        if event["status"] == 200:
            self.counts["acknowledged writes"] += 1
            require_equal(marker_ts, commit_ts, "P1", "the marker's commit_ts")
        elif get_error_code(event) in ("commit_unknown", "no_response"):
            self.counts[f"unknown writes that {'committed' if commit_ts else 'did not commit'}"] += 1
        else:
            self.counts["refused writes"] += 1
            require_equal(marker_ts, None, "P7", f"the commit_ts of a write refused with {event['response']}")
            require(
                event["status"] in (-1, 429, 503) or get_error_code(event) == "commit_deadline_passed",
                "errors",
                event["response"],
            )
        if commit_ts:
            for source in (event["request"], event["response"].get("error", {})):
                require(
                    commit_ts <= source.get("commit_deadline_ts", NEVER), "P7", f"commit_ts {commit_ts} is too late"
                )
            require(
                commit_ts > self.get_acknowledged_ts(event["start"]), "order", "An earlier write has a later commit_ts"
            )

    def is_skipped_by_fault(self, event, field_name="snapshot_ts"):
        """Only a fault may skip a range of timestamps, and no write or served snapshot may lie in it."""
        skip = re.search(r"skips from (\d+) to (\d+)", event["response"]["error"]["message"])
        return (
            skip
            and any(
                fault["start"] < event["end"]
                and self.get_earliest_time(int(skip[1])) < fault.get("end", NEVER) + FAULT_RECOVERY_S
                for fault in self.events["fault"]
            )
            and not event.get("pinned_until")
            and int(skip[1]) < event["request"][field_name] < int(skip[2])
            and not any(int(skip[1]) < commit_ts < int(skip[2]) for _, commit_ts in self.acknowledgments)
            and not any(
                int(skip[1]) < read["response"].get("snapshot_ts", 0) < int(skip[2])
                for kind in READ_KINDS
                for read in self.events[kind]
            )
        )

    def check_refusal(self, event):
        request = event["request"] or {}
        if event["status"] == 410 and "min_ts" in request and self.is_skipped_by_fault(event, "min_ts"):
            self.counts["skipped min_ts values"] += 1
        elif event["status"] == 410:
            position_ts = event.get("cursor_ts") or request.get("snapshot_ts") or request.get("after_ts")
            require(position_ts, "switch", f"A fresh read failed with {event['response']}")
            latest_ts = self.get_acknowledged_ts(event["end"] + 15)
            is_replaced = any(position_ts < ts <= latest_ts for ts in self.generations[event["collection"]])
            # Without a write in those 15 s, the output of a command that ended by then names the publication.
            is_replaced |= any(
                command.get("end", math.inf) < event["end"] + 15
                and command["start"] < event["end"]
                and position_ts < int(ts)
                for command in self.events["command"]
                for ts in re.findall(
                    rf"Reindexed '{event['collection']}'.*published_ts (\d+)", command.get("output", "")
                )
            )
            is_skipped = "snapshot_ts" in request and self.is_skipped_by_fault(event)
            retention_s = parse_seconds(
                self.settings["log_retention" if "after_ts" in request else "snapshot_retention"]
            )
            expiry_time = max(self.get_earliest_time(position_ts) + retention_s, event.get("pinned_until", 0))
            require(
                is_replaced or is_skipped or event["end"] > expiry_time - RETENTION_MARGIN_S,
                "pinned read" if "pinned_until" in event else "feed retention" if "after_ts" in request else "P5",
                f"Expired {expiry_time - event['end']:.1f} s early: {event['response']}",
            )
            self.counts["expired positions"] += 1
        elif not (event["status"] == 404 and event.get("may_be_absent")):
            require(event["status"] in (-1, 0, 429, 503, 504), "errors", event["response"])

    def check_snapshot(self, event):
        request, snapshot_ts = event["request"] or {}, event["response"]["snapshot_ts"]
        if expected_ts := event.get("cursor_ts") or request.get("snapshot_ts"):
            require_equal(snapshot_ts, expected_ts, "P5", "snapshot_ts")
        else:
            require(snapshot_ts >= request.get("min_ts", 0), "P3", "snapshot_ts is below min_ts")
            required_ts = self.get_acknowledged_ts(event["start"] - (0 if event["kind"] == "describe" else FRESHNESS_S))
            require(snapshot_ts >= required_ts, "P4", f"snapshot_ts is below {required_ts}")

    def check_read(self, event):
        if event["status"] != 200:
            self.check_refusal(event)
            return
        self.counts[f"{event['kind']} responses"] += 1
        self.counts["batched reads"] += event.get("is_batched", 0)
        self.counts["pinned reads"] += "pinned_until" in event
        self.counts["cursor pages"] += "cursor_ts" in event
        if event["kind"] == "changes":
            self.check_changes(event)
            return
        self.check_snapshot(event)
        name = event.get("original", event["collection"])
        getattr(self, f"check_{event['kind']}")(event, name, event.get("original_ts", event["response"]["snapshot_ts"]))

    def check_document(self, event, document, row):
        expected = row.to_document() if row else {}
        if "original" in event:
            expected["commit_ts"] = document["commit_ts"]
        if event["kind"] == "search":
            expected.pop("vector", None)
            if row and (names := event["request"].get("search_fields")):
                expected["texts"] = {name: text for name, text in row.text.items() if name in names}
            document = {name: value for name, value in document.items() if name not in ("score", "keyword", "vector")}
        require_equal(document, expected, "P2 document", "document")
        require_equal(list(document["attributes"]), list(expected["attributes"]), "P2 document", "attribute order")

    def get_index(self, name):
        if name not in self.indexes:
            description = next(iter(self.generations[name].values()))
            self.indexes[name] = SearchIndex(
                self.models[name], description.get("vector_dimensions"), description.get("text_fields")
            )
        return self.indexes[name]

    def check_describe(self, event, name, timestamp):
        expected_count = int(self.get_index(name).select_live_rows(timestamp).sum())
        require_equal(event["response"]["document_count"], expected_count, "P2 count", "document_count")

    def check_get(self, event, name, timestamp):
        rows = [
            row
            for key in dict.fromkeys(event["request"]["ids"])
            if (row := self.models[name].find_document(key, timestamp))
        ]
        documents = event["response"]["documents"]
        require_equal([document["id"] for document in documents], [row.id for row in rows], "P2 get", "ids")
        for document, row in zip(documents, rows, strict=True):
            self.check_document(event, document, row)

    def check_scan(self, event, name, timestamp):
        for document in event["response"]["documents"]:
            self.check_document(event, document, self.models[name].find_document(document["id"], timestamp))
        if "pages" not in event:
            return
        self.counts[f"complete scans of {event['collection'].partition('-')[0]}"] += 1
        actual = collections.Counter(document["id"] for page in event["pages"] for document in page["documents"])
        actual.update((delete["id"], delete["version"]) for page in event["pages"] for delete in page["deletes"])
        rows = [
            row for row in self.models[name].list_rows(timestamp) if row.text is not None or row.version is not None
        ]
        expected = collections.Counter((row.id, row.version) if row.text is None else row.id for row in rows)
        require(
            actual == expected, "P2 scan", f"extra {list(actual - expected)[:9]}, missing {list(expected - actual)[:9]}"
        )

    def check_changes(self, event):
        after_ts, through_ts = event["request"]["after_ts"], event["response"]["through_ts"]
        require(through_ts >= after_ts, "feed", "through_ts is below after_ts")
        commits = self.commits[event["collection"]]
        start, end = (bisect.bisect(commits, ts, key=lambda commit: commit[0]) for ts in (after_ts, through_ts))
        changes = event["response"]["changes"]
        require_equal(
            [change["commit_ts"] for change in changes], [ts for ts, _ in commits[start:end]], "feed", "commit_ts"
        )
        for change, (_, request) in zip(changes, commits[start:end], strict=True):
            expected = request | {"upserts": [{"attributes": {}} | upsert for upsert in request["upserts"]]}
            expected["patches"] = [{"attributes": {}} | patch for patch in request["patches"]]
            change = change | {"patches": [{"attributes": {}} | patch for patch in change.get("patches", [])]}
            for name in ("upserts", "deletes", "patches"):
                require_equal(change.get(name, []), expected[name], "feed", name)

    def check_search(self, event, name, timestamp):
        request, response, index = event["request"], event["response"], self.get_index(name)
        generations = self.generations[event["collection"]]
        published_ts = max((ts for ts in generations if ts <= response["snapshot_ts"]), default=min(generations))
        offset, has_stemming = event.get("offset", 0), "english" in generations[published_ts]["analyzer"]
        reference = ReferenceSearch(index, request, timestamp, has_stemming, offset + request["limit"] + 1)
        self.counts.update(
            f"searches with {option}"
            for option in ("typos", "synonyms", "boosts", "collapse", "search_fields")
            if option in request
        )
        actual = []
        for hit in response["hits"]:
            row = self.models[name].find_document(hit["id"], timestamp)
            self.check_document(event, hit, row)
            lanes = {
                lane: (hit[lane]["rank"], float(np.float32(hit[lane]["score"])))
                for lane in ("keyword", "vector")
                if lane in hit
            }
            actual.append((index.indexes[row.id, row.begin_ts], float(np.float32(hit["score"])), lanes))
        require_equal(response.get("corrections", {}), reference.corrections, "P2 typos", "corrections")
        if request.get("count"):
            require_equal(response["match_count"], int(reference.matches["keyword"].sum()), "P2 count", "match_count")
            require_equal(response["facets"]["status"], reference.count_statuses(), "P2 count", "facet")
        expected = [(hit.index, hit.score, hit.lanes) for hit in reference.hits[offset : offset + request["limit"]]]
        if not request.get("exact", True):
            self.check_approximate_hits(reference, actual, expected)
            return
        for position, (actual_hit, expected_hit) in enumerate(itertools.zip_longest(actual, expected)):
            require_equal(actual_hit, expected_hit, "P2 ranking", f"hit {position} as (row, score, lanes)")
        require_equal(
            response["next_cursor"] is not None, len(reference.hits) > offset + len(actual), "P5", "next_cursor"
        )

    def check_approximate_hits(self, reference, actual, expected):
        require_equal(len(actual), len(expected), "P2 ranking", "hit count")
        require_equal(actual, sorted(actual, key=lambda hit: (-hit[1], hit[0])), "P2 ranking", "order")
        require_equal(len({row for row, _, _ in actual}), len(actual), "P2 ranking", "distinct hits")
        is_hybrid = reference.request["mode"] == "hybrid"
        keyword_hits = (
            {hit.index: hit.lanes["keyword"] for hit in reference.list_lane_hits("keyword", reference.window)}
            if is_hybrid
            else {}
        )
        for row, score, lanes in actual:
            require_equal(lanes.get("keyword"), keyword_hits.get(row), "P2 ranking", "keyword rank and score")
            if "vector" in lanes:
                require(reference.matches["vector"][row], "P2 ranking", f"Row {row} does not match")
                require_equal(lanes["vector"][1], float(reference.scores["vector"][row]), "P2 ranking", "vector score")
            fused_score = sum(reference.weights[lane] / (60 + rank) for lane, (rank, _) in lanes.items())
            require_equal(
                score, float(np.float32(fused_score)) if is_hybrid else lanes["vector"][1], "P2 ranking", "score"
            )
        if expected and not is_hybrid:
            self.recalls.append(len({hit[0] for hit in actual} & {hit[0] for hit in expected}) / len(expected))

    def check_delete_command(self, event):
        index = self.get_index(event["collection"])
        matches = index.evaluate_filter(event["filter"])
        for delete in (delete for change in event["changes"] for delete in change["deletes"]):
            self.counts["deletes by filter"] += 1
            require(matches[index.indexes[delete["id"], delete["if_commit_ts"]]], "delete", f"{delete} did not match")
        remaining_rows = matches & index.select_live_rows(event["start_ts"]) & index.select_live_rows(event["end_ts"])
        require(event["exit_status"] != 0 or not remaining_rows.any(), "delete", "Unchanged matches remain")

    def check_command(self, event):
        name, arguments = event["arguments"][0], event["arguments"]
        self.counts[f"{name} with exit status {event.get('exit_status')}"] += 1
        if "action" in event:
            self.counts[f"{name}: {event['action']}"] += 1
        require("\tat " not in event.get("output", ""), "errors", f"{name} printed a stack trace")
        if "changes" in event:
            self.check_delete_command(event)
        if "backup_ts" in event:
            require(
                event["backup_ts"] >= self.get_acknowledged_ts(event["start"]), "backup", "It lacks acknowledged writes"
            )
        if name == "reindex" and event.get("exit_status") == 0 and "name" in event.get("description", {}):
            for setting in ("partitions", "analyzer"):
                require_equal(
                    str(event["description"][setting]),
                    arguments[arguments.index(f"--{setting}") + 1],
                    "switch",
                    setting,
                )

    def print_availability(self):
        """Failures outside faults are printed and not judged, because they depend on the machine's spare capacity."""
        failures = collections.Counter()
        for kind in ("write", *READ_KINDS):
            for event in self.events[kind]:
                if event["status"] not in (200, 404, 410):
                    faults = [
                        f
                        for f in self.events["fault"]
                        if f["start"] < event["end"]
                        and event["start"] < f.get("healthy", f.get("end", NEVER) + FAULT_RECOVERY_S)
                    ]
                    failures["during a fault" if faults else "outside faults", kind, get_error_code(event)] += 1
        for key, count in sorted(failures.items()):
            print(f"{count:8} failed {' '.join(key)}")
        durations = [event["end"] - event["start"] for event in self.events["write"] if event["status"] == 200]
        print(
            f"Acknowledged writes took {np.median(durations):.3f} s at the median, and {max(durations):.3f} s at most"
        )

    def print_single_faults(self):
        """Prints what P8 bounds, for faults that struck a healthy cluster. The intervals end before a restart."""
        for fault in (fault for fault in self.events["fault"] if "healthy" in fault):
            failures, gaps = collections.Counter(), []
            for kind in ("write", "search"):
                events = [e for e in self.events[kind] if fault["start"] < e["end"] and e["start"] < fault["end"]]
                failures.update(
                    f"{kind} {get_error_code(e)} on {e.get('url', '')[-5:]}"
                    for e in events
                    if e["status"] not in (200, 410) and e["request"].get("timeout_ms", 0) >= 1000
                )
                times = sorted(
                    [
                        fault["start"],
                        *(e["end"] for e in events if e["status"] == 200 and e["end"] < fault["end"]),
                        fault["end"],
                    ]
                )
                gaps.append(max(later - earlier for earlier, later in itertools.pairwise(times)))
            print(
                f"{fault['fault']} {fault['nodes']} {fault.get('details', '')[:90]}"
                f" for {fault['end'] - fault['start']:.1f} s:"
                f" write gap {gaps[0]:.1f} s, search gap {gaps[1]:.1f} s,"
                f" healthy after {fault['healthy'] - fault['end']:.1f} s, {dict(failures)}"
            )

    def check_events(self):
        for event in self.events["violation"]:
            self.report_violation(event["promise"], event["message"])
        self.replay_writes()
        for kind in READ_KINDS:
            for event in self.events[kind]:
                self.run_check(self.check_read, event)
        for event in self.events["command"]:
            self.run_check(self.check_command, event)
        check_lifecycle(self)
        check_extensions(self)
        self.counts.update(f"faults: {event['fault']}" for event in self.events["fault"])
        for name in COLLECTIONS:
            self.counts.update(self.models[name].condition_counts)
        self.counts["switches"] = sum(len(self.generations[name]) - 1 for name in COLLECTIONS)
        for event in self.events["status"]:
            self.counts.update({name: event["cluster"][name] for name in ("merge_count", "partition_count")})
            lines = [
                line for line in event["metrics"].splitlines() if line.startswith("tidemark_index_evicted_bytes_total")
            ]
            self.counts["evicted MiB since the last restarts"] = (
                int(sum(float(line.split()[-1]) for line in lines)) >> 20
            )
        for name, count in sorted(self.counts.items()):
            print(f"{count:8} {name}")
        print(f"Mean recall of {len(self.recalls)} approximate vector searches: {np.mean(self.recalls):.4f}")
        self.print_availability()
        self.print_single_faults()


def check_history(events):
    checker = HistoryChecker(events)
    try:
        checker.check_events()
    except ViolationError as violation:
        checker.report_violation(*violation.args)
    print(f"Violations: {dict(checker.violations)}")
    return not checker.violations
