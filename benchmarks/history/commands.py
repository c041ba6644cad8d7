"""Runs the operator's commands during a history, and kills or pauses some of them midway."""

import itertools
import json
import os
import random
import re
import signal
import subprocess
import threading
import time
from pathlib import Path

import corpus
from clients import COLLECTIONS
from cluster import LAUNCHER
from proxy import BrokerProxy


class Operator:
    def __init__(self, directory, cluster, clients, options):
        self.directory, self.cluster, self.clients, self.recorder = directory, cluster, clients, clients.recorder
        self.generator, self.command_ids, self.processes = (
            random.Random(f"{options.seed}/operator"),
            itertools.count(),
            [],
        )
        self.partition_count, self.has_faults = cluster.partition_count, options.injectors > 0
        self.injector = None
        self.catch_up_started = threading.Event()
        self.proxies = [] if cluster.has_tls else [BrokerProxy(url, self.catch_up_started.set) for url in cluster.urls]

    def start_command(self, *arguments, urls=None):
        """Returns the process and its event."""
        arguments = [
            *map(str, arguments),
            "--url",
            ",".join(urls or self.generator.sample(self.cluster.urls, len(self.cluster.urls))),
        ]
        if arguments[0] in ("bulk-load", "reindex", "recover"):
            arguments += ["--temporary-directory", str(self.directory / "temporary")]
        path = self.directory / "commands" / f"{next(self.command_ids)}-{arguments[0]}.log"
        with path.open("w") as output:
            environment = os.environ | {"TIDEMARK_JAVA_OPTS": "-Xmx512m -XX:TieredStopAtLevel=1"}
            self.processes.append(
                subprocess.Popen([LAUNCHER, *arguments], stdout=output, stderr=output, env=environment)
            )
        return self.processes[-1], self.recorder.add_event("command", arguments=arguments, output_file=str(path))

    def finish_command(self, process, event):
        try:
            process.wait(240)
        except subprocess.TimeoutExpired:
            self.recorder.report_violation("liveness", f"{event['arguments']} ran for over 240 s")
            process.kill()
            process.wait()
        event.update(
            exit_status=process.returncode, output=Path(event["output_file"]).read_text(), end=time.monotonic()
        )
        last_line = event["output"].strip().rpartition("\n")[2]
        print(
            f"{time.strftime('%T')} {event['arguments'][0]}: exit {process.returncode}"
            f" after {event['end'] - event['start']:.1f} s: {last_line}"
        )
        if process.returncode > 0 and not self.has_faults:
            self.recorder.report_violation("commands", f"{event['arguments']} failed without a fault: {last_line}")
        return event

    def disturb_command(self, process, event, max_delay_s):
        """Kills or pauses the command at a random time after its first output, or does neither."""
        action = self.generator.choice(["none", "none", "kill", "kill", "pause"]) if self.has_faults else "none"
        while action != "none" and process.poll() is None and Path(event["output_file"]).read_text().count("\n") < 2:
            time.sleep(0.05)
        time.sleep(self.generator.random() * max_delay_s * (action != "none"))
        if action != "none" and process.poll() is None:
            event.update(action=action)
            process.send_signal(signal.SIGKILL if action == "kill" else signal.SIGSTOP)
            time.sleep(self.generator.random() * 15 * (action == "pause"))
            process.send_signal(signal.SIGCONT)
        return self.finish_command(process, event)

    def start_bulk_load(self, name, schema, document_count, partition_count):
        """Loads rows with repeated ids, versions and deletes. `schema` is the collection whose settings it takes."""
        rows, has_versions = [], self.generator.random() < 0.5
        for index in range(document_count * 21 // 20):
            number = index if index < document_count else self.generator.randrange(document_count)
            row = corpus.generate_document(self.generator, schema, f"d{number}")
            if self.generator.random() < 0.03:
                row = {"id": row["id"], "deleted": True}
            rows.append(row | ({"version": self.generator.randrange(5)} if has_versions else {}))
        path = self.directory / "temporary" / f"{name}.ndjson"
        path.write_text("".join(json.dumps(row) + "\n" for row in rows))
        self.recorder.add_event("load", collection=name, rows=rows)
        arguments = ["--deleted-column", "deleted", "--partitions", partition_count]
        arguments += ["--version-column", "version"] if has_versions else []
        arguments += [
            part
            for field, weight in corpus.TEXT_FIELDS.get(schema, {}).items()
            for part in ("--text-field", f"{field}:{weight}")
        ]
        if schema in corpus.VECTOR_DIMENSIONS:
            arguments += ["--vector-column", "vector", "--vector-dimensions", corpus.VECTOR_DIMENSIONS[schema]]
        return self.start_command("bulk-load", "--collection", name, *arguments, path)

    def load_initial_collections(self):
        """With all partitions but one each, some of the collections wrap."""
        for started in [
            self.start_bulk_load(name, name, self.clients.document_count, self.partition_count - 1)
            for name in COLLECTIONS
        ]:
            if self.finish_command(*started)["exit_status"]:
                raise RuntimeError(f"The initial load failed: {started[1]['output']}")
        for name in COLLECTIONS:
            self.recorder.record_until_success("describe", name, None)
        self.recorder.send_request("PUT", "/v1/collections/defaults", {})

    def read_static_collection(self, name, schema, command, **fields):
        """Reads and drops a collection that no client writes. It may be absent only if its command failed."""
        description = self.recorder.record_until_success("describe", name, None, may_be_absent=True, **fields)
        if description["status"] != 200:
            if command["exit_status"] == 0:
                self.recorder.report_violation("commands", f"{name} is unreadable after its command: {description}")
            return
        self.clients.scan_collection(name, **fields)
        for _ in range(25):
            request = corpus.generate_search(self.generator, schema) | {"timeout_ms": 5000}
            self.recorder.record_until_success("search", name, request, **fields)
        self.recorder.send_request("DELETE", f"/v1/collections/{name}")

    def run_bulk_load(self):
        name, schema = f"loaded-{next(self.command_ids)}", self.generator.choice(COLLECTIONS)
        started = self.start_bulk_load(name, schema, 4000, self.generator.randint(1, self.partition_count))
        self.read_static_collection(name, schema, self.disturb_command(*started, max_delay_s=3))

    def start_backup(self):
        return self.start_command(
            "backup", "--object-store", self.cluster.object_store, "--to", self.directory / "backup", "--keep", "1m"
        )

    def run_backup(self):
        self.recover_backup(
            self.disturb_command(*self.start_backup(), max_delay_s=2), self.generator.choice(COLLECTIONS)
        )

    def recover_backup(self, backup, collection):
        if backup["exit_status"] != 0:
            return
        backup["backup_ts"] = int(re.search(r"Backed up every write through commit_ts (\d+)", backup["output"])[1])
        name = f"recovered-{next(self.command_ids)}"
        arguments = ["--object-store", self.directory / "backup", "--collection", collection, "--as", name]
        recovery = self.disturb_command(*self.start_command("recover", *arguments), max_delay_s=3)
        self.read_static_collection(name, collection, recovery, original=collection, original_ts=backup["backup_ts"])

    def run_set_partitions(self):
        count = self.partition_count + self.generator.choice([1, 2, 3, 20])
        command = self.finish_command(*self.start_command("set-partitions", count))
        if status := self.cluster.get_status():
            self.partition_count = status["partition_count"]
            if command["exit_status"] == 0 and self.partition_count != count:
                self.recorder.report_violation(
                    "set-partitions", f"Set {count}, but the count is {self.partition_count}"
                )
        status, response = self.recorder.send_request("PUT", "/v1/collections/defaults", {})
        if 400 <= status < 429:
            self.recorder.report_violation("set-partitions", f"A repeated PUT without partitions got {response}")

    def start_reindex(self, collection, urls=None):
        arguments = ["--partitions", self.generator.randint(1, self.partition_count)]
        arguments += ["--analyzer", self.generator.choice(["multilingual", "multilingual_english", "english"])]
        return self.start_command("reindex", "--collection", collection, *arguments, urls=urls)

    def run_reindex(self):
        collection = self.generator.choice(COLLECTIONS)
        event = self.disturb_command(*self.start_reindex(collection), max_delay_s=6)
        event["description"] = self.recorder.record_until_success("describe", collection, None)["response"]

    def run_disturbed_switch(self, actions=("none", "pause", "fault", "fault", "fault", "fault")):
        """Strikes a reindex in its catch-up or its write hold, sometimes beside a backup. The proxy needs --no-tls."""
        collection, phase = self.generator.choice(COLLECTIONS), self.generator.choice(["catch_up", "hold", "hold"])
        action = self.generator.choice(actions) if self.has_faults else "none"
        self.catch_up_started.clear()
        process, event = self.start_reindex(collection, [proxy.url for proxy in self.proxies])
        while process.poll() is None and not self.catch_up_started.wait(0.1):
            pass
        backup = self.start_backup() if self.generator.random() < 0.25 else None
        time.sleep(self.generator.random() * 0.5)
        while phase == "hold" and process.poll() is None and not self.clients.is_write_stalled(collection):
            time.sleep(0.005)
        if process.poll() is None:
            event.update(action=f"{action} in {phase}")
            if action == "kill":
                process.kill()
            elif action == "pause":
                process.send_signal(signal.SIGSTOP)
                time.sleep(self.generator.random() * 15)
                process.send_signal(signal.SIGCONT)
            elif action == "fault":
                self.injector.inject_fault(self.generator.choice(["kill", "pause", "terminate", "role_kill"]))
        self.finish_command(process, event)
        event["description"] = self.recorder.record_until_success("describe", collection, None)["response"]
        if backup:
            self.recover_backup(self.finish_command(*backup), collection)

    def run_killed_reindex(self):
        """A broker usually finishes the switch after a kill in the catch-up, so the first kill comes earlier."""
        process, event = self.start_command("reindex", "--collection", self.generator.choice(COLLECTIONS))
        output_file = Path(event["output_file"])
        while process.poll() is None and "Indexed" not in output_file.read_text():
            time.sleep(0.01)
        process.kill()
        self.finish_command(process, event)
        for name in COLLECTIONS:
            self.recorder.record_until_success("describe", name, None)
        if self.proxies:
            self.run_disturbed_switch(["kill"])

    def run_delete(self):
        """The feed supplies the command's writes, which have no marker."""
        collection = self.generator.choice(COLLECTIONS)
        condition = {"field": "thread", "in": self.generator.sample(range(300), 10)}
        # The pin keeps the changes if a fault outlasts log_retention.
        pin = self.recorder.send_until_success("POST", "/v1/pins", {"hold_changes": True, "ttl_ms": 600_000})[1]
        after_ts = pin["snapshot_ts"]
        started = self.start_command("delete", "--collection", collection, "--filter", json.dumps(condition))
        command = self.disturb_command(*started, max_delay_s=3)
        # The last write of a command that failed can commit until its deadline.
        time.sleep(12 if command["exit_status"] else 0)
        end_ts = self.recorder.record_until_success("describe", collection, None)["response"]["snapshot_ts"]
        command.update(collection=collection, filter=condition, start_ts=after_ts, end_ts=end_ts, changes=[])
        while after_ts < end_ts:
            page = self.recorder.record_until_success("changes", collection, {"after_ts": after_ts})["response"]
            command["changes"] += [{"patches": []} | change for change in page["changes"] if not change["upserts"]]
            after_ts = page["through_ts"]
        self.recorder.send_until_success("DELETE", f"/v1/pins/{pin['pin_id']}")

    def kill_commands(self):
        for process in self.processes:
            process.kill()
