"""An HTTP proxy before MinIO that fails, stalls, delays and cuts requests. It runs as a process of its own.

Usage: store_proxy.py LISTEN_PORT MINIO_PORT CONTROL_FILE
CONTROL_FILE holds {"faults": [...], "probability": P, "methods": [...]}, and is read for each request.
"""

import contextlib
import json
import random
import socket
import struct
import sys
import threading
import time
from pathlib import Path

FAULTS = [
    "error_before",
    "error_after",
    "cut_before",
    "cut_after",
    "cut_body",
    "stall_before",
    "stall_after",
    "stall_body",
    "late_request",
]
ERROR_BODY = b"<?xml version='1.0'?><Error><Code>%s</Code><Message>Injected</Message></Error>"


def read_message(stream, has_body=True):
    """Returns the head and the body as they were sent, or None at the end of the stream."""
    head = b""
    while not head.endswith(b"\r\n\r\n"):
        if not (line := stream.readline()):
            return None
        head += line
    headers = dict(line.lower().split(b": ", 1) for line in head.split(b"\r\n")[1:] if b": " in line)
    if not has_body:
        return head, b""
    if headers.get(b"transfer-encoding") == b"chunked":
        body = b""
        while line := stream.readline():
            body += line + stream.read(int(line.split(b";")[0], 16) + 2)
            if int(line.split(b";")[0], 16) == 0:
                return head, body
        return None
    length = int(headers.get(b"content-length", 0))
    body = stream.read(length)
    return (head, body) if len(body) == length else None


def forward_request(minio_port, head, body):
    with socket.create_connection(("127.0.0.1", minio_port)) as upstream, upstream.makefile("rb") as stream:
        upstream.sendall(head + body)
        while (response := read_message(stream, not head.startswith(b"HEAD"))) and response[0].startswith(
            b"HTTP/1.1 100"
        ):
            pass
        if response is None:
            raise OSError("MinIO closed the connection")
        return response


def choose_fault(control_path, method):
    with contextlib.suppress(OSError, ValueError):
        control = json.loads(control_path.read_text())
        if method in control.get("methods", [method]) and random.random() < control["probability"]:
            return random.choice(control["faults"])
    return None


def send_error(client, method):
    status, code = random.choice([(500, b"InternalError"), (503, b"SlowDown"), (502, b"BadGateway")])
    body = ERROR_BODY % code
    client.sendall(
        b"HTTP/1.1 %d Error\r\nContent-Length: %d\r\n\r\n" % (status, len(body)) + (b"" if method == "HEAD" else body)
    )


def reset_connection(client):
    client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


def serve_connection(client, minio_port, control_path):
    with contextlib.suppress(OSError), client, client.makefile("rb") as stream:
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while request := read_message(stream):
            method, target = request[0].decode().split(" ")[:2]
            fault, stall_s = choose_fault(control_path, method), random.choice([1, 3, 8, 25])
            print(f"{time.time():.3f} {fault} {method} {target}", flush=True)
            if fault == "error_before":
                send_error(client, method)
                continue
            if fault == "cut_before":
                return reset_connection(client)
            if fault == "late_request":
                threading.Timer(stall_s, forward_request, (minio_port, *request)).start()
                return reset_connection(client)
            time.sleep(stall_s if fault == "stall_before" else 0)
            head, body = forward_request(minio_port, *request)
            time.sleep(stall_s if fault == "stall_after" else 0)
            if fault == "error_after":
                send_error(client, method)
            elif fault == "cut_after":
                return reset_connection(client)
            elif fault in ("cut_body", "stall_body"):
                offset = random.randrange(len(body) + 1)
                client.sendall(head + body[:offset])
                if fault == "cut_body":
                    return None
                time.sleep(stall_s)
                client.sendall(body[offset:])
            else:
                client.sendall(head + body)
    return None


def main():
    listener = socket.create_server(("127.0.0.1", int(sys.argv[1])), backlog=512)
    arguments = int(sys.argv[2]), Path(sys.argv[3])
    while True:
        threading.Thread(target=serve_connection, args=(listener.accept()[0], *arguments), daemon=True).start()


if __name__ == "__main__":
    main()
