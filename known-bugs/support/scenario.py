"""Reports the verdict of a script."""

import sys
from collections.abc import Callable

import cluster as cluster_module

cluster_module.STARTUP_TIMEOUT_S = 70


def exit_with_result(run_scenario: Callable[[], str | None]) -> None:
    reason = run_scenario()
    print(f"FAIL: {reason}" if reason else "PASS")
    sys.exit(1 if reason else 0)
