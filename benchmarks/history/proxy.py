"""A TCP proxy between a command and one broker, which reports when a reindex's catch-up begins."""

import contextlib
import socket
import threading
from urllib.parse import urlsplit


class BrokerProxy:
    def __init__(self, broker_url, on_reindex_step):
        self.broker_address = ("127.0.0.1", urlsplit(broker_url).port)
        self.on_reindex_step = on_reindex_step
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            try:
                broker = socket.create_connection(self.broker_address)
            except OSError:
                client.close()
                continue
            for pair in ((client, broker), (broker, client)):
                threading.Thread(target=self.forward_bytes, args=pair, daemon=True).start()

    def forward_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while chunk := source.recv(1 << 16):
                if chunk.startswith(b"POST /v1/admin/reindex"):
                    self.on_reindex_step()
                destination.sendall(chunk)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)
        source.close()
