"""Namespaces, ports and file systems of the machine that runs a history."""

import contextlib
import fcntl
import os
import socket
import struct
import subprocess
import sys
import time

NAMESPACE_VARIABLE = "HISTORY_NAMESPACE"
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
# Below the ephemeral range, so that no outgoing connection takes the port of a stopped node.
CANDIDATE_PORTS = iter(range(21000 + os.getpid() % 100 * 100, 32000))


def has_namespaces():
    return NAMESPACE_VARIABLE in os.environ


def enter_namespaces():
    """Replaces this process by the same script in new network and mount namespaces. Needs root."""
    if not has_namespaces():
        os.execvpe(
            "unshare",
            ["unshare", "--net", "--mount", sys.executable, *sys.argv],
            os.environ | {NAMESPACE_VARIABLE: "1"},
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def allocate_port():
    for port in CANDIDATE_PORTS:
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            return port
    raise RuntimeError("No port below 32000 is free")


def wait_until(condition, timeout_s, description):
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"No {description} within {timeout_s} s")
        time.sleep(0.2)


class Disk:
    """An ext4 file system in a sparse file, which can lose everything that was not fsynced.

    Without enter_namespaces() it is a plain directory.
    """

    def __init__(self, path):
        self.path, self.image_path = path, path.with_suffix(".img")
        path.mkdir(parents=True)
        if not has_namespaces():
            return
        subprocess.run(
            ["mkfs.ext4", "-q", "-E", "lazy_itable_init=1,lazy_journal_init=1", self.image_path, "3G"],
            check=True,
            capture_output=True,
        )
        self.mount_image()

    def mount_image(self):
        subprocess.run(
            ["mount", "-o", "loop,discard,noinit_itable,noauto_da_alloc,commit=30", self.image_path, self.path],
            check=True,
        )

    def cut_power(self):
        descriptor = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)

    def restore_power(self):
        wait_until(
            lambda: subprocess.run(["umount", self.path], capture_output=True).returncode == 0,
            60,
            f"umount of {self.path}",
        )
        self.mount_image()

    def unmount_image(self):
        if has_namespaces():
            subprocess.run(["umount", "--lazy", self.path], capture_output=True)
