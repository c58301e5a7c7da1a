"""A slow archive store must not delay the lookup of a payment whose receipt is on the node's disk."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler

import pytest

from cluster import Cluster
from cluster_clients import create_genesis_sender, settle_transactions
from proxies import start_server
from qledger import Transfer
from regression import check_regression

STORE_DELAY_S = 0.7


def start_s3_mock(cluster, is_slow):
    objects = {}

    class Handler(BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def send_object(self, status, body, headers=()):
            self.send_response_only(status)
            for name, value in [("ETag", '"0"'), ("Last-Modified", self.date_time_string()), *headers]:
                self.send_header(name, value)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def do_PUT(self):
            objects[self.path] = self.rfile.read(int(self.headers["Content-Length"]))
            self.send_object(200, b"")

        def do_GET(self):
            time.sleep(STORE_DELAY_S * is_slow.is_set())
            # A new validator does not vote until it has listed its store.
            if "list-type" in self.path and not objects:
                return self.send_object(200, b"<ListBucketResult/>")
            if (body := objects.get(self.path)) is None:
                return self.send_object(404, b"")
            if not self.headers["Range"]:
                return self.send_object(200, body)
            first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
            self.send_object(206, body[first : last + 1], [("Content-Range", f"bytes {first}-{last}/{len(body)}")])

    return f"http://{start_server(cluster, Handler)}"


@pytest.mark.bug(325)
@pytest.mark.extended("needs idle cores")
def test_slow_store_delays_no_local_lookup():
    with Cluster(interval_ms=50) as cluster:
        is_slow, credentials_path = threading.Event(), cluster.get_node_directory(3) / "credentials"
        credentials_path.touch(0o600)
        credentials_path.write_text("test-id test-secret\n")
        s3 = {
            "endpoint": start_s3_mock(cluster, is_slow),
            "region": "r",
            "bucket": "b",
            "credentials_file": credentials_path,
        }
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        cluster.configure_nodes({f"archive_store.s3.{key}": value for key, value in s3.items()}, 3)
        cluster.configure_nodes({"archive_store.local_seconds": 20, "archive_store.volume_heights": 64}, 3)
        cluster.start_network()
        cluster.start_load("--rate=3000 --seconds=12 --shape=uniform --unique --threads=1", cluster.indexes)
        cluster.wait_for_pruning(256, 3)
        sender = create_genesis_sender(cluster, 1)
        transactions = [sender.sign_transaction(Transfer(2, 5)) for _ in range(16)]
        cluster.wait_for_height(settle_transactions(cluster, 0, transactions), 3)
        is_slow.set()

        def time_lookup(transaction):
            start_time = time.monotonic()
            assert cluster.wait_for_json(3, f"/v1/accounts/1/payments/{transaction.payment_id[1].hex()}")["receipt"]
            return time.monotonic() - start_time

        with ThreadPoolExecutor(len(transactions)) as pool:
            durations_s = list(pool.map(time_lookup, transactions))
        with check_regression():
            assert max(durations_s) < STORE_DELAY_S
