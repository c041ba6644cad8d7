#!/usr/bin/env python3
"""Proves that the checker can fail: corrupts a saved history in several ways, and expects each to be reported.

Usage: self_test.py DIRECTORY, where DIRECTORY holds a history.pickle without violations,
and with a `delete` step that deleted a document.
"""

import contextlib
import copy
import io
import os
import pickle
import sys
from pathlib import Path

os.environ["OPENBLAS_NUM_THREADS"] = "1"
sys.dont_write_bytecode = True

from checker import HistoryChecker, ViolationError  # noqa: E402


def create_error(status, code):
    return {"status": status, "response": {"error": {"code": code, "message": "Planted"}}}


def has_hits(event, count=2):
    return event["request"].get("exact", True) and len(event["response"]["hits"]) >= count


def has_failed_condition(event):
    return any(isinstance(delete, dict) and "if_commit_ts" in delete for delete in event["request"]["deletes"])


def remove_conditions(event):
    event["request"]["deletes"] = [
        delete["id"] if isinstance(delete, dict) and "if_commit_ts" in delete else delete
        for delete in event["request"]["deletes"]
    ]


def swap_hits(event):
    hits = event["response"]["hits"]
    hits[0], hits[1] = hits[1], hits[0]


def is_fresh(event):
    return not {"snapshot_ts", "cursor", "min_ts"} & set(event["request"])


# (description, expected promise, kind, selects an event with status 200, corrupts it, number of events)
CORRUPTIONS = [
    (
        "lost acknowledged write",
        "P1",
        "write",
        lambda e: True,
        lambda e: e["request"]["upserts"][0].update(id="marker-absent"),
        1,
    ),
    (
        "refused write that committed",
        "P7",
        "write",
        lambda e: True,
        lambda e: e.update(create_error(429, "overloaded")),
        1,
    ),
    (
        "commit after its deadline",
        "P7",
        "write",
        lambda e: True,
        lambda e: e["request"].update(commit_deadline_ts=1),
        1,
    ),
    ("commit_ts against real time", "order", "write", lambda e: True, lambda e: e.update(start=e["start"] + 100), 1),
    ("ignored conditions", "P2", "write", has_failed_condition, remove_conditions, 200),
    (
        "lost vector patches",
        "P2",
        "write",
        lambda e: any("vector" in p for p in e["request"]["patches"]),
        lambda e: [p.pop("vector", 0) for p in e["request"]["patches"]],
        200,
    ),
    ("wrong order of hits", "P2 ranking", "search", has_hits, swap_hits, 1),
    (
        "wrong score with search_fields",
        "P2 ranking",
        "search",
        lambda e: has_hits(e) and "search_fields" in e["request"],
        lambda e: e["response"]["hits"][0].update(score=0.123),
        1,
    ),
    (
        "missing collapsed hit",
        "P2 ranking",
        "search",
        lambda e: has_hits(e) and "collapse" in e["request"],
        lambda e: e["response"]["hits"].pop(),
        1,
    ),
    (
        "missing correction",
        "P2 typos",
        "search",
        lambda e: "corrections" in e["response"],
        lambda e: e["response"].pop("corrections"),
        1,
    ),
    (
        "stale text field",
        "P2 document",
        "get",
        lambda e: e["collection"] == "desk" and e["response"]["documents"],
        lambda e: e["response"]["documents"][0].update(texts={"body": "old"}),
        1,
    ),
    (
        "snapshot below min_ts",
        "P3",
        "get",
        is_fresh,
        lambda e: e["request"].update(min_ts=e["response"]["snapshot_ts"] + 1),
        1,
    ),
    ("stale snapshot", "P4", "get", is_fresh, lambda e: e.update(start=e["start"] + 60), 1),
    (
        "cursor on another snapshot",
        "P5",
        "search",
        lambda e: "cursor_ts" in e,
        lambda e: e.update(cursor_ts=e["cursor_ts"] - 1),
        1,
    ),
    (
        "cursor that expires early",
        "P5",
        "search",
        lambda e: "cursor_ts" in e,
        lambda e: e.update(create_error(410, "cursor_expired")),
        20,
    ),
    (
        "pinned snapshot that expires",
        "pinned read",
        "get",
        lambda e: "pinned_until" in e,
        lambda e: e.update(create_error(410, "snapshot_expired")),
        20,
    ),
    (
        "gap in the feed",
        "feed",
        "changes",
        lambda e: e["response"]["changes"],
        lambda e: e["response"]["changes"].pop(),
        1,
    ),
    ("internal error", "errors", "search", lambda e: True, lambda e: e.update(create_error(500, "internal")), 1),
    (
        "mix of two collections in a replace",
        "replace atomicity",
        "rotating_read",
        lambda e: True,
        lambda e: e["response"]["hits"].append(("base-0-99", 1, True, True)),
        1,
    ),
    (
        "missing name in a replace",
        "replace availability",
        "rotating_read",
        lambda e: True,
        lambda e: e.update(create_error(404, "collection_not_found")),
        1,
    ),
    (
        "pin without an acknowledged write",
        "pin creation",
        "pin",
        lambda e: True,
        lambda e: e["response"].update(snapshot_ts=1),
        1,
    ),
]


def count_violations(events):
    checker = HistoryChecker(events)
    with contextlib.redirect_stdout(io.StringIO()):
        try:
            checker.check_events()
        except ViolationError as violation:
            checker.report_violation(*violation.args)
    return checker.violations


def main():
    events = pickle.loads(Path(sys.argv[1], "history.pickle").read_bytes())
    # A sample of the reads keeps each pass short.
    events = [event for index, event in enumerate(events) if event["kind"] != "search" or index % 8 == 0]
    baseline, missed_count = count_violations(events), 0
    purge = {"kind": "purge", "start": 0, "end": 1, "files_after": ["/store/a1-p0-1.text"]}
    cases = [("text that survives a purge", "P9", [*events, purge])]
    wrong_deletes = [
        event | {"filter": {"field": "thread", "eq": -1}} if "changes" in event else event for event in events
    ]
    cases.append(("delete --filter of documents that do not match", "delete", wrong_deletes))
    for description, promise, kind, selects, corrupt, count in CORRUPTIONS:
        indexes = [
            index
            for index, event in enumerate(events)
            if event["kind"] == kind and event.get("status") == 200 and selects(event)
        ]
        corrupted = list(events)
        if not indexes:
            print(f"The history has no event for: {description}")
        for index in indexes[len(indexes) // 3 :][:count]:
            corrupted[index] = copy.deepcopy(events[index])
            corrupt(corrupted[index])
        cases.append((description, promise, corrupted))
    for description, promise, corrupted in cases:
        added = count_violations(corrupted) - baseline
        is_reported = any(name.startswith(promise) for name in added)
        missed_count += not is_reported
        print(f"{'reported' if is_reported else 'MISSED  '} {description}: {dict(added)}", flush=True)
    print(f"{len(cases) - missed_count} of {len(cases)} corruptions were reported")
    return missed_count


if __name__ == "__main__":
    sys.exit(1 if main() else 0)
