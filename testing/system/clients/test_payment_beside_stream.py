"""In the Rust library, a `send_payment` in a `select!` beside `stream_member_entries` must return."""

import pytest

from cluster import Cluster
from cluster_clients import open_account
from devnet_process import find_program


@pytest.mark.bug(813)
def test_payment_beside_a_stream_returns():
    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        cluster.record_change("membership propose member bank --account=10")
        sender, urls = open_account(cluster), map(cluster.get_url, cluster.indexes)
        command_line = f"beside-stream {sender.chain_id.hex()} {sender.id} {sender.key_path.name}"
        hang_count = int(cluster.run_command(command_line, *urls, program=find_program("library-gateway")))
        assert hang_count == 0
