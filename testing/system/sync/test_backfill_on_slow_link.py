"""An archive observer must fetch the history over a link that is much faster than the chain's growth."""

import socket
import socketserver
import threading
import time
from contextlib import suppress

import pytest

from cluster import Cluster
from cluster_operations import add_observer, override_address
from polling import wait_for_value
from proxies import start_server

OBSERVER, TIMEOUT_S = 4, 180


class SharedLink:
    """Limits the sum of all downloads to `bytes_per_second`. Connections get equal shares, and lose nothing."""

    def __init__(self, bytes_per_second: int) -> None:
        self.bytes_per_second, self.idle_time, self.byte_count, self.lock = bytes_per_second, 0.0, 0, threading.Lock()

    def copy_bytes(self, source: socket.socket, target: socket.socket, is_limited: bool) -> None:
        with suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(4096):
                if is_limited:
                    with self.lock:
                        self.byte_count += len(data)
                        end_time = max(self.idle_time, time.monotonic()) + len(data) / self.bytes_per_second
                        self.idle_time = end_time
                    time.sleep(max(0, end_time - time.monotonic()))
                target.sendall(data)
        for connection in (source, target):
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def start_proxy(self, cluster: Cluster, address: str) -> str:
        link, (host, port) = self, address.split(":")

        class Handler(socketserver.BaseRequestHandler):
            def handle(self) -> None:
                with suppress(OSError), socket.create_connection((host, int(port))) as server:
                    threading.Thread(target=link.copy_bytes, args=(self.request, server, False), daemon=True).start()
                    link.copy_bytes(server, self.request, True)

        return start_server(cluster, Handler)


@pytest.mark.bug(3380)
@pytest.mark.extended("takes three minutes")
def test_archive_observer_fetches_the_history() -> None:
    with Cluster("--max-lifetime-ms=10000", interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        add_observer(cluster, OBSERVER)
        cluster.start_network()
        cluster.start_load("--rate=5000 --seconds=24 --threads=1")
        cluster.processes["bench"].wait(120)
        cluster.wait_for_blocks(0, 300)
        link = SharedLink(400_000)
        cluster.configure_nodes({"archive": True, "genesis_checkpoint_path": None}, OBSERVER)
        for index in cluster.indexes:
            override_address(cluster, OBSERVER, index, link.start_proxy(cluster, cluster.mesh_addresses[index]))
        cluster.start_nodes(OBSERVER)
        wait_for_value(lambda: cluster.get_height(OBSERVER) > 300)
        start_time, is_complete = time.monotonic(), False
        while not is_complete and time.monotonic() < start_time + TIMEOUT_S:
            time.sleep(5)
            names = ("height", "missing_blocks", "incomplete_blocks", "payment_ids_missing")
            metrics = {name: cluster.get_metric(OBSERVER, name) for name in names}
            is_complete = metrics["payment_ids_missing"] == 0
            timeout_count = cluster.read_log(OBSERVER).count("failure=no response within")
            print(
                f"{time.monotonic() - start_time:.0f} s: {metrics}, {link.byte_count} bytes, {timeout_count=}", end=""
            )
            print(f", is_ready={cluster.is_ready(OBSERVER)}")
        print(*[line for line in cluster.read_log(OBSERVER).splitlines() if "WARN" in line][:4], sep="\n")
        assert is_complete, f"the history is incomplete after {TIMEOUT_S} s: {metrics}"
