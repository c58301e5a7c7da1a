"""`cutoff balances` must finish over a 25 Mbit/s downlink, which transfers its 48 MB of pages in 15 s."""

import socket
import socketserver
import threading
import time
from contextlib import suppress

from cluster import Cluster
from isolation import start_call
from proxies import start_server

BYTES_PER_SECOND = 25e6 / 8


class SharedLink:
    def __init__(self):
        self.lock, self.next_send_time = threading.Lock(), 0

    def copy_bytes(self, source, target):
        with suppress(OSError):
            while data := source.recv(8192):
                with self.lock:
                    self.next_send_time = (
                        max(self.next_send_time, time.monotonic() - 0.02) + len(data) / BYTES_PER_SECOND
                    )
                    delay_s = self.next_send_time - time.monotonic()
                time.sleep(max(0, delay_s))
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)

    def start_proxy(self, cluster, index):
        copy_bytes = self.copy_bytes

        class Handler(socketserver.BaseRequestHandler):
            def handle(self):
                with socket.create_connection(tuple(cluster.api_addresses[index].split(":"))) as node:
                    start_call(copy_bytes, node, self.request)
                    copy_bytes(self.request, node)

        return f"http://{start_server(cluster, Handler)}"


def test_bug_814_cutoff_completes_over_a_slow_link():
    with Cluster(account_count=1_000_000, interval_ms=1000) as cluster:
        cluster.start_network()
        cluster.record_change("membership propose member bank --account=10")
        cluster.run_command("account join 12 --member=1")
        link = SharedLink()
        result = cluster.try_command(
            "cutoff balances 1", machine="b", nodes=[link.start_proxy(cluster, index) for index in cluster.indexes]
        )
        assert result.returncode == 0, result.stderr
