"""400 concurrent `send_payment` calls of the Rust library must settle within a limit of 1,024 file descriptors."""

import pytest

from cluster import Cluster
from cluster_clients import open_account
from devnet_process import find_program, require_program


@pytest.mark.bug(819)
def test_concurrent_lookups_do_not_exhaust_descriptors():
    with Cluster(interval_ms=1000) as cluster:
        cluster.start_network()
        sender, urls = open_account(cluster), map(cluster.get_url, cluster.indexes)
        command = [find_program("library-gateway"), "concurrent", sender.chain_id.hex(), sender.id, sender.key_path]
        unsettled_count = int(cluster.run_command("--nofile=1024", *command, *urls, program=require_program("prlimit")))
        assert unsettled_count == 0
