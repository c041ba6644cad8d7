"""A lock that survives `fork`."""

import os
import threading


class ProcessLocks:
    """One lock for each process, because a forked child lacks the thread that holds its parent's lock."""

    def __init__(self) -> None:
        self._locks_by_process_id: dict[int, threading.Lock] = {}

    def get_lock(self) -> threading.Lock:
        return self._locks_by_process_id.setdefault(os.getpid(), threading.Lock())
