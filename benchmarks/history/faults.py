"""Injects one fault at a time, and waits until the cluster has recovered from it."""

import signal
import time

from cluster import wait_until

NODE_FAULTS = ["kill", "kill", "pause", "pause", "restart", "empty_disk", "empty_disk"]


class FaultInjector:
    def __init__(self, cluster, recorder, generator):
        self.cluster = cluster
        self.recorder = recorder
        self.generator = generator

    def choose_fault(self):
        """Returns a kind and node names. It is separate from the injection, which must start without delay."""
        names = list(self.cluster.nodes)
        if len(names) == 1:
            return self.generator.choice(["kill_all", "kill_all", "pause", "restart"]), names
        kind = self.generator.choice(NODE_FAULTS * 2 + ["kill_role", "kill_role", "kill_all"])
        if kind == "kill_all":
            return kind, names
        role = self.generator.choice(["log", "log", "broker", "broker", "keyword-reader", "vector-reader", "indexer"])
        names = [name for name in names if name.startswith(role)]
        return kind, names if kind == "kill_role" else [self.generator.choice(names)]

    def inject_fault(self, kind, names, **fields):
        event = self.recorder.add_event("fault", fault=kind, nodes=names, **fields)
        if kind == "pause":
            self.cluster.send_signal(names[0], signal.SIGSTOP)
            time.sleep(self.generator.choice([0.5, 1.5, 4, 12]))
            self.cluster.send_signal(names[0], signal.SIGCONT)
        elif kind.endswith("_object"):
            event["nodes"] = self.damage_object(kind)
        else:
            for name in names if kind != "restart" else []:
                self.cluster.send_signal(name, signal.SIGSTOP)
            for name in names:
                self.cluster.stop_node(name, signal.SIGTERM if kind == "restart" else signal.SIGKILL)
            if kind == "empty_disk":
                self.cluster.delete_disk(names[0])
            time.sleep(self.generator.random() * 3)
            for name in names:
                self.cluster.start_node(name)
        # The status shows a failure within about 3 s, and a listing of the store finds damage within scrub_interval.
        time.sleep(7 if kind.endswith("_object") else 3)
        self.wait_for_recovery()
        event["end"] = time.monotonic()
        print(f"{kind} {event['nodes']} {fields}: healthy after {event['end'] - event['start']:.1f} s", flush=True)

    def damage_object(self, kind):
        """Damages one file that is old enough for the caches to have it. It may already be replaced by a merge."""
        paths = sorted(self.cluster.object_store.glob("a*-p*"))
        self.generator.shuffle(paths)
        for path in paths:
            try:
                if time.time() - path.stat().st_mtime < 20:
                    continue
                content = path.read_bytes()
                # A cache may hold a hard link, so the file is replaced instead of changed.
                path.unlink()
            except FileNotFoundError:
                continue
            if kind == "truncate_object":
                path.write_bytes(content[: len(content) // 2])
            return [path.name]
        return []

    def wait_for_recovery(self):
        def has_recovered():
            for name in self.cluster.list_exited_nodes():
                self.recorder.report_violation("P8", f"{name} exited with status {self.cluster.get_exit_status(name)}")
                self.cluster.start_node(name)
                time.sleep(10)
            time.sleep(0.3)
            return self.cluster.is_healthy()

        wait_until(has_recovered, 180, "healthy cluster")
