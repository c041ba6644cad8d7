#!/usr/bin/env python3
"""Without a backup, loaded rows must survive the loss of their segment within log_retention, as written rows do.

--control imports the rows.
"""

import json

import scenario
from backup_support import IS_CONTROL, BackupCluster, remove_objects, wait_for_repairs


def run_checked_command(cluster: BackupCluster, *arguments: object) -> None:
    exit_status, output = cluster.run_command(*arguments)
    assert exit_status == 0, output


def run_scenario() -> str | None:
    cluster = BackupCluster(partitions=1, is_dev=True)
    with cluster:
        input_path = cluster.root_directory / "tickets.jsonl"
        input_path.write_text("".join(json.dumps({"id": f"t-{index}", "text": "refund"}) + "\n" for index in range(50)))
        run_checked_command(cluster, "import" if IS_CONTROL else "bulk-load", "--collection", "tickets", input_path)
        cluster.flush_partitions()
        remove_objects(cluster, "a*-p*")
        if losses := wait_for_repairs(cluster):
            return f"expected a repair of the loaded rows; got the lost segments {losses}"
        assert len(cluster.scan_collection("tickets")[0]) == 50
    return None


scenario.exit_with_result(run_scenario)
